# Version 0.3, which was never released

Version 0.3 added many features to 0.2. Before it was released, readers of 0.2 found 173 bugs, and its own features had had no such
reading. So the work went on from 0.2 (014bd24), and added none.

Its commits are lost. Its last tree is 05bf019, which is in the history by a merge that took nothing from it.

What its journal and tests show to be bugs of 0.2 was taken over, or mended anew:

| In 0.3 | Now |
|---|---|
| Voters exited when every disk filled | [voters_exit_when_every_disk_fills](bugs/voters_exit_when_every_disk_fills.md) |
| Unread cursors kept their memory | [idle_cursors_fail_others_for_memory](bugs/idle_cursors_fail_others_for_memory.md) |
| Nodes died of memory | [nodes_die_of_memory_in_a_day_of_scenarios](bugs/nodes_die_of_memory_in_a_day_of_scenarios.md) |
| The senders of an abandoned shuffle ran on | [cancelled_shuffle_runs_on](bugs/cancelled_shuffle_runs_on.md) |
| A window over empty frames gave no frame | [total_over_no_rows_has_no_row](bugs/total_over_no_rows_has_no_row.md) |
| A write that found nothing to do was acknowledged early | [retried_delete_leaves_other_nodes_stale](bugs/retried_delete_leaves_other_nodes_stale.md) |
| A table could be made in a schema that was being dropped | [ddl_races_break_dependencies](bugs/ddl_races_break_dependencies.md) |
| `NOT NULL` was checked before a row's other values | [rerun_checks_not_null_before_other_values](bugs/rerun_checks_not_null_before_other_values.md) |
| A change skipped a conjunct that fails | [change_skips_a_conjunct_that_fails](bugs/change_skips_a_conjunct_that_fails.md) |

Three more of its changes have not been held against this code: `pg_stat_activity` keeps a statement's leading comment, wrong
passwords from one address keep out no other user behind it, and a capture on a node that is cut off waits for the timeout before `WI002`.
