# After `40003` the system views said that a load had not happened, and it took effect later

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Two of five nodes were lost during commits. The proposals waited for a fourth voter, and no view
showed them.

**Cause.** Only captures had their pending writes listed. A proposal cannot be withdrawn by three voters, who may forget
the withdrawal.

**Fix.** `whatif.tables` reads the catalog afresh, and has the column `pending`. It also lists a table that such a write
would make.

**Test.** `simulation::forgetting::a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled`, and
`transactions::a_table_is_pending_while_a_write_to_it_may_yet_take_effect`.

**Cost.** A new column. The view takes a heartbeat.
