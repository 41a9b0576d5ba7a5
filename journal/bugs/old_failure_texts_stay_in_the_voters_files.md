# Values that version 0.2 quoted in a failure stay in the voters' files after `PURGE`

State: open
Class: security

**How it showed.** `PURGE` cuts the texts off, so no query shows them. A search of the disks finds them in every voter's log, and
in some voters' databases. Only a cluster in which a capture failed on a row under version 0.2 has any.

**Cause.** etcd drops a file of its log only once five later ones are full, and does not clear the pages that it frees.

**Fix.** None yet. Writing the file anew, as a lone node does (`old_failure_texts_stay_in_the_lone_catalog`), is what etcd's
defragmentation does for the database. But nothing makes etcd drop the file of its log that it is writing to. That leaves deleting
each voter's log in turn, or filling it with 320 MB. Neither was built: the first gives up a voter five times for each purge, and the
second stops the catalog's other work. Nor would the first be enough by itself: a new voter is sent the leader's log, or its
database with the free pages, so the leader would first have to save a snapshot, drop those entries and defragment.

**Test.** `bugs/open/security/old_failure_texts_stay_in_the_voters_files.py`.

**Cost.** None.
