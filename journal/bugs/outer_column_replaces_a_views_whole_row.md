# A reader of a view lifts its filter on `to_jsonb(s)`, by having a column named `s` in the query around it

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** A view has `WHERE to_jsonb(s) @> …` over `salaries s`. Its reader puts a column `s` in a query around it, which lifts the filter and shows her the board's pay. A function of one column, such as `jsonb_array_elements(…) e`, could be replaced so too.

**Cause.** A view's text stood in its name's place as an ordinary subquery, and the binder takes any column in sight before a whole row.

**Fix.** A view's query is [sealed](../seals.md), and is bound with no outer column or parameter in sight. Relaxed SQL writes such a row as `s.*`. An older capture over a view is in doubt if an outer column takes the name of a row in it.

**Test.** `a_view_gives_its_own_rows_anywhere` in `whatif/tests/it/definitions.rs`, `golden/definitions_are_sealed.slt`, and a test in `relaxed_sql.rs`.

**Cost.** 15 bytes for each view that is written out. The first refresh of an older capture that has views and `WHY NOT` is a full one.
