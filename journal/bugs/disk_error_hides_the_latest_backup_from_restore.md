# If the archive's disk fails to stat the latest backup, `RESTORE` succeeds with the one before

State: mended
Class: lost
Found by: a tester (a model) of the operator's tools

**How it showed.** While a `stat` of `backups/2` gave EIO, `RESTORE` took backup 1 without a word.

**Cause.** The listing of a folder left out each entry whose metadata could not be read.

**Fix.** Only an entry that has gone is left out. Any other error fails the statement.

**Test.** `bugs/mended/clusters/one_failed_file_call_loses_nothing.py`, whose archive has an older backup too.

**Cost.** None.
