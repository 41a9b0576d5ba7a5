# A voter whose etcd cannot start for a while is removed with no successor

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader took a restarting voter's port. It was removed, its learner could not start either, and two losses then
left two of four.

**Cause.** Any exit on starting was held against the log. And the time that a stopped voter has to return was counted from when it fell
silent, so one that had been away for 20 s was replaced at once.

**Fix.** An exit counts only if etcd ended by itself, its ports are free and its program runs. Otherwise the node reports that it cannot
start, as for a full disk, and keeps its seat. The time to return counts from when it is back.

**Test.** `a_voter_that_cannot_start_for_a_while_keeps_its_seat_and_its_log`, and `a_voter_gets_time_to_return_however_long_it_was_away`.

**Cost.** A voter's node runs `etcd --version` once at its start.
