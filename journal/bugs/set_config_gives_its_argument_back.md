# `set_config` gives its argument back, and not the setting's value

State: mended
Class: wrong
Found by: a tester (a model) of clients, in the code

**How it showed.** For a `statement_timeout` of `120000` it gave that, as did a `current_setting` beside it. PostgreSQL gives `2min`.

**Cause.** The query kept only a list of what it was to set.

**Fix.** It has a copy of the session's `Settings`, and sets that.

**Test.** `pg_catalog::the_catalog_answers_as_postgresql_does`.

**Cost.** None.
