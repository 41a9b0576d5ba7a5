# A user who may write to a table and read a view of it cannot do both in one statement

State: mended
Class: refused
Found by: a tester (a model) of grants

**How it showed.** `INSERT … WHERE NOT EXISTS (SELECT … FROM the_view …)` got `42501`. PostgreSQL runs it.

**Cause.** Whether a write reads its own table was asked after its views had been written out.

**Fix.** It is asked of the statement's own text.

**Test.** `rights::a_view_lends_its_table_to_a_write_to_that_table`.

**Cost.** None.
