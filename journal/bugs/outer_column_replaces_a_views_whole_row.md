# A reader of a view lifts its filter on `to_jsonb(s)`, by having a column named `s` in the query around it

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** She gets the board's pay. PostgreSQL gives only her own row.

**Cause.** `Writer::item_of_from` (crates/tables/src/write_out.rs) puts a view's text in its name's place, where it sees the columns of the query around it. The
binder takes any column before a whole row.

**Fix.** None yet.

**Test.** `bugs/open/security/outer_column_replaces_a_views_whole_row.py`, which is expected to fail.
