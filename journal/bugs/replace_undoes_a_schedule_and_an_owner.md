# `CREATE OR REPLACE CAPTURE` undoes the `ALTER CAPTURE`s that were acknowledged while it ran

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** Both statements succeeded. The capture then had no schedule, or its former owner and no grants.

**Cause.** The replacement took the schedule and the owner from its snapshot. At the commit it dropped the annotations if the owners differed.

**Fix.** The commit merges by parts ([captures-merge.md](../captures-merge.md)). The schedule, the owner and the annotations come from the entry as it is then.

**Test.** `a_replacement_keeps_what_others_did_while_it_ran` and its siblings in `session/tests/it/overlaps.rs`.

**Cost.** Each attempt to commit looks up the owner and its rights.
