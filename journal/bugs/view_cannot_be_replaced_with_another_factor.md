# `CREATE OR REPLACE VIEW` is refused when a factor goes from 0.9 to 0.95

State: mended
Class: refused
Found by: a tester (a model) of clients

**How it showed.** It got `42P16`. In PostgreSQL the column is a plain `numeric` both times.

**Cause.** The binder's types were compared, whose digits follow from the literal's.

**Fix.** Declared types are compared, with those that the old view has now.

**Test.** `listed_types::a_view_is_listed_and_replaced_as_in_postgresql`.

**Cost.** A replacement that changes the length of a `varchar` is refused now, as in PostgreSQL.
