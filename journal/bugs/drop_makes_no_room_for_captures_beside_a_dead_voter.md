# Beside a dead voter, a `DROP` made no room though most disks were full

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** Four of seven disks were full, and captures stayed refused. It came with [the keeping of files](../files-for-a-silent-voter.md).

**Cause.** Files were kept while any three disks had room, but a capture's budget goes by the median.

**Fix.** They also go once half of the disks are short.

**Test.** `what_had_a_name_when_a_voter_fell_silent…` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
