# A declared scenario whose subquery counts a captured table's rows was refused once that table was dropped

State: mended
Class: refused
Found by: a reader of the documents

**How it showed.** `UPDATE p SET v = (SELECT count(*) FROM s)` was answered under `undeclared = 'refuse'`, and got `WI001` after
`DROP TABLE s`. It is what remained of `declared_scenario_fails_once_its_table_is_dropped`.

**Cause.** The subquery reads the pinned version, which the drop takes away. The capture's variables did not say how often a row was there.

**Fix.** Variables that are folded from a table keep a count, and are repeated so often where they stand in for it (`provenance/src/variables.rs`). A capture of an earlier version has no counts until it is
refreshed. A subquery over a column that no class reads still gets `WI001`: that data is gone.

**Test.** `crates/whatif/tests/golden/subqueries_after_a_drop.slt`.

**Cost.** One more stored column for each folded table of variables. Where the counts are needed, the time grows with the dropped table's rows: 0.25 s for 12 million.
Under `count_changes = on` that is so for every scenario, which was before answered at once, with a notice that its rows could not be counted.
