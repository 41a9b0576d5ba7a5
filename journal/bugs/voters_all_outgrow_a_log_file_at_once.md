# Disks that fill just as a file of the voters' logs ends make them all exit

State: open
Class: faults

**How it showed.** It is kin to `voters_all_save_a_snapshot_at_once`. With their nodes paused and their disks full, three voters took 55 MB of
entries, and all exited at the end of the first file of their logs. Running nodes would have to meet that entry in the half second before they give
up their ballast. It comes once in 64 MB.

**Cause.** etcd allocates 64 MB for a file, and begins the next only after an entry has gone past that. Voters that began together get there at
nearly the same entry.

**Fix.** None yet. The size is no option of etcd's, so voters cannot each draw their own. The node could allocate past the file's end, as it
does for the database. That was not built, since it should only put the exit off: etcd then fails to allocate the file after the next, does not try again,
and exits when it needs that one. Voters that exit so return on their own logs as soon as there is room.

**Test.** `bugs/open/faults/voters_all_outgrow_a_log_file_at_once.py`.

**Cost.** None.
