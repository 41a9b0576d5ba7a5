# A voter that its full disk has stopped, or that logs unseen, may name deleted files

State: open
Class: lost
Found by: the author of [the fix](lagging_voters_log_names_deleted_files.md) that it remains of (a model)

**How it showed.** It takes a recovery from that one voter's log, and then `--give-up` of the side that has all the changes. A table that was replaced meanwhile comes back without its files.

**Cause.** [Files are kept](../files-for-a-silent-voter.md#where-a-voters-log-ends) for a log from the last revision that it has shown, until it has shown no progress for 7 s. Two logs can end outside that.

- One that cannot start, for want of room or because no etcd can run there, counts as current while its node lives.
- One may grow after those 7 s without showing it: if its node hangs and only its Raft port is open, or if it is cut off again as it catches up.

**Fix.** None. To keep files for the first would keep full the very disk that has stopped it. For the second, etcd's API does not tell how far the leader has sent its log, and to assume the worst keeps everything beside a dead voter. Neither was built.

**Test.** `bugs/open/lost/voters_log_that_nobody_can_ask_names_deleted_files.py`, for the second.

**Cost.** None.
