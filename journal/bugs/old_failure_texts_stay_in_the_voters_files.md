# Values that version 0.2 quoted in a failure stay in the voters' files after `PURGE`

State: open
Class: security
Found by: not recorded

**How it showed.** `PURGE` cuts the texts off, so no query shows them. A search of the disks finds them in every voter's log, and
in some voters' databases. Only a cluster in which a capture failed on a row under version 0.2 has any.

**Cause.** etcd drops a file of its log only once five later ones are full, and does not clear the pages that it frees.

**Fix.** None. What was built is only a warning: the purge that cuts off a text of version 0.2 ends with `WI004` and logs it, unless the node runs alone. Later purges cannot tell and succeed,
and so does one that comes after the failure has been dropped from the list.

Erasure was tried by hand, on three voters with etcd 3.4, searching their folders after each step.

| Step | Took | The text is then in |
|---|---|---|
| `PURGE` | | three logs, one database |
| Defragmenting each voter | 0.1 s each | three logs |
| Writing 400 values of 1 MB, and waiting 35 s | 6 s | three logs |
| Writing 15,000 small ones, so that each voter saves a snapshot, and waiting 35 s | 57 s | no file |

So it can be done, but it was not made a part of `PURGE`. It writes more to each voter than the 384 MiB that a disk reserves for the catalog, on all of them at once, and voters whose disks fill stop the cluster.
Nor does it reach a voter that is down, or a log that was set aside. An idle cluster of three wrote 3.3 kB of log a second, at which rate the text leaves the logs by itself in 27 to 33 hours. That was reckoned, not waited for.

**Test.** `bugs/long/security/old_failure_texts_stay_in_the_voters_files.py`. For the warning, `a_failure_of_version_0_2_is_not_said_to_have_left_the_files_of_etcd` in `cluster/src/simulation/catalogs.rs`.

**Cost.** The first purge in such a cluster ends with `WI004`, whichever table the failure was about. A purge reads each failure that it cuts once more.
