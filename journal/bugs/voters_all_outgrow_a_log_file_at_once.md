# Disks that filled just as a file of the voters' logs ended made them all exit

State: mended
Class: faults
Found by: not recorded

**How it showed.** It is kin to `voters_all_save_a_snapshot_at_once`. With their nodes paused and their disks full, three voters took 55 MB of
entries, and all exited at the end of the first file of their logs. Running nodes would have to meet that entry in the half second before they give
up their ballast. It comes once in 64 MB.

**Cause.** etcd allocates 64 MB for a file, and begins the next only after an entry has gone past that. It then tries once to allocate the file after
the next. Voters that began together get there at nearly the same entry, and the size is no option of etcd's, so they cannot each draw their own.

**Fix.** The node takes both rooms early (`log::allocate_ahead`): 4 MiB past the end of each file, and the file after the next, which etcd takes over if it
finds it. It takes only blocks, and changes no file's length or content.

It does so, like the ballast, on disks with under 8 GiB free, and only if they can spare it. [On the others the bug remains](voters_without_room_ahead_outgrow_a_log_file.md).

**Test.** `bugs/timed/voters_all_outgrow_a_log_file_at_once.py`, which also passes the end of the second file.
`room_for_the_end_of_a_file_is_taken_without_a_change_to_the_log_and_given_back` and
`room_for_a_whole_file_is_held_only_on_a_large_disk_that_is_short_but_not_full` hold its two parts.

**Cost.** 77 MB on a voter's disk, if that has under 8 GiB free.
