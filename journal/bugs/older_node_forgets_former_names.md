# A named scenario lost a renamed table that an older node had written to

State: mended
Class: wrong
Found by: a developer, while mending its kin

**How it showed.** In a cluster of two versions, a table was renamed and a node of 0.2.2 then wrote to it. On upgraded nodes too, a scenario with the old name gave the baseline, for the table and for later captures. So it did after 65 renames.

**Cause.** Only the table's entry had its former names. An older node leaves them out, and any keeps only 64.

**Fix.** A scenario records the tables that its names stand for, and those names count among their former ones (`former_names` in `capture/src/ask/renamed.rs`). A scenario that an earlier version made [is refused](older_records_keep_their_mistakes.md).

**Test.** `a_scenario_finds_a_table_that_has_forgotten_its_name` in `crates/session/tests/it/versions.rs`. The case of two versions was run by hand.

**Cost.** None.
