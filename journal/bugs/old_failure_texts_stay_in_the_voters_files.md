# Values that version 0.2 quoted in a failure stay in the voters' files after `PURGE`

State: open
Class: security
Found by: not recorded

**How it showed.** `PURGE` cuts the texts off, so no query shows them. A search of the disks finds them in every voter's log, and
in some voters' databases. Only a cluster in which a capture failed on a row under version 0.2 has any.

**Cause.** etcd drops a file of its log only once five later ones are full, and does not clear the pages that it frees.

**Fix.** None: the texts stay. But no purge reports success over them any more. The one that cuts off a text of version 0.2 notes that in the catalog, in the same transaction, and from then on every purge ends with `WI004`, unless the node runs alone.
The way out is a restore into a new cluster. A text that 0.5 or 0.6 has cut, or whose failure left the list before any purge, is not known of.

Replacing the voters in turn would not erase them. A successor gets its leader's log, or a copy of its database with the free pages. Nor can a node tell when they have gone without keeping a fingerprint of each.

Erasure was tried by hand, on three voters with etcd 3.4, searching their folders after each step.

| Step | Took | The text is then in |
|---|---|---|
| `PURGE` | | three logs, one database |
| Defragmenting each voter | 0.1 s each | three logs |
| Writing 400 values of 1 MB, and waiting 35 s | 6 s | three logs |
| Writing 15,000 small ones, so that each voter saves a snapshot, and waiting 35 s | 57 s | no file |

So it can be done, but it was not made a part of `PURGE`. It writes more to each voter than the 384 MiB that a disk reserves for the catalog, on all of them at once, and voters whose disks fill stop the cluster.
Nor does it reach a voter that is down, or a log that was set aside. An idle cluster of three wrote 3.3 kB of log a second, at which rate the text leaves the logs by itself in 27 to 33 hours. That was reckoned, not waited for.

**Test.** `bugs/long/security/old_failure_texts_stay_in_the_voters_files.py`. For the warning, `a_failure_that_may_quote_a_row_is_not_said_to_have_left_the_files_of_etcd` in `cluster/src/simulation/catalogs.rs`.

**Cost.** Every purge in such a cluster ends with `WI004`, whichever table the failure was about. A purge reads each failure that it cuts once more.
