# One passing error of the disk while a lone node starts makes it replace its catalog with an empty one

State: mended
Class: lost
Found by: a tester (a model) of durability

**How it showed.** A single `stat` of `catalog.redb` gave EIO. The node renamed an empty catalog over the sound one, and every table was lost.

**Cause.** `Path::exists` says no for any error. So did other looks at the disk: at a tombstone, a claim, the credentials, a checksum's segment, the voters' membership and the files of an archive. A voter's log that could not be listed was discarded as empty, and `cluster recover` passed over a log that could not be read.

**Fix.** Only "not found" means absent, and any other error is passed on. `clippy.toml` bans `exists`, `is_file`, `is_dir` and `is_symlink` of `Path`. A voter whose log cannot be read is idle, and reads it again in each round. A recovery stops if a node that runs does not tell of its log.

**Test.** `alone::a_catalog_that_cannot_be_looked_at_is_not_replaced` and `process::tests::a_log_that_cannot_be_listed_is_not_discarded_as_none`. `bugs/mended/clusters/one_failed_file_call_loses_nothing.py` fails each file call in turn at a lone node's start, recovery, backup and restore.

**Cost.** A start fails on such an error, and must be tried again. A node whose log stays unreadable must be stopped before a recovery.
