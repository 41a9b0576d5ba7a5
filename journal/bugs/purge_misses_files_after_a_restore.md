# After a catalog was restored from a backup, `PURGE` left the erased rows on the disks

State: mended
Class: security

Found by: a tester of the operator's commands

**How it showed.** A lone node's `catalog.redb` was restored and accepted, and the load that it lacked was made again. A customer was deleted and the table purged.
The files of the first load still had that customer, in clear.

**Cause.** A file bears the revision at which its write began, and a restore takes the revision back. So the later files passed for those of
running writes, until the revision had caught up. That takes about as long as the backup was old.

**Fix.** A purge in a catalog that has ever been recovered stamps a key. A node that finds it later than the recovery deletes the files whose numbers the
catalog has not reached (`cluster/src/replication/given_up.rs`). They are not deleted at the recovery itself: until a purge, an operator who took the wrong
backup has the time that there was before to take another.

**Test.** `files_that_a_restore_has_given_up_stay_until_they_are_renounced_and_then_go_alone` and `a_renounced_file_stays_if_it_is_staged_again_while_it_is_judged`
in `cluster/src/simulation/forks.rs`. `bugs/mended/purge_misses_files_after_a_restore.py` has a real restore and purge.

**Cost.** A new key, `renounced`, which older versions pass over. A node with such files reads the catalog once more in each pass of repair.
