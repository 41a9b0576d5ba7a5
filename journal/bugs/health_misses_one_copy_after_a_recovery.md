# After a recovery or a zone's loss, `whatif.health` can keep counting one missing copy

State: mended
Class: faults
Found by: the promise check, seeds 940024 and 940034

**How it showed.** In `blank_voter_without_spares`, one node said 0 at 43 s after the operator's command. From 65 s until the check gave up, at 133 s, all said 1. Every answer was right, and nothing that was acknowledged was lost. In `large_zone_lost_for_good` on nine starved nodes, some said 1 and some 0 after 120 s. Both clusters listed two more nodes than were running, left by an earlier episode.

**Cause.** Most likely a late audit, which counted as one missing copy (`cluster/src/control/health.rs`). **That is inferred, since those runs' records do not tell the two apart.** We first took it for a missing copy, and looked for one.

- `nodes_under_other_names` leaves two dead members. After a recovery or a voter's death, the controller [holds every version](../files-for-a-silent-voter.md) that had a name then. So what it holds grows as clients replace things, which fits a count that began later.
- No name lists those versions, so only the controller's node audits them, by asking their holders, within the same 2 s. That gives exactly one, whichever node is asked. A late count of the dead members' shards would have given two.
- Those runs were at a load of 50 to 570.
- The held files do get their copies. With 0.5 on seven nodes, two voters killed and 200 tables emptied, the controller's node counted 3,621 missing copies and no other node any, and 0 after 24 s. A copy that cannot be made is logged, and no log had that.

**Fix.** A late audit is reported as such: in `late_audits` of `whatif.health`, and `audit_is_late` of `whatif.nodes`. It still keeps `under_replicated` above 0, since a copy may be missing. Nor is a dead node without shards charged with what could not be counted.

**Test.** `an_audit_that_waits_for_what_is_kept_for_a_dead_voter…` in `cluster/src/simulation/reading.rs`.

**Cost.** None. On a starved machine such an audit is still late, until the dead nodes are retired.
