# A backup of over a thousand names could not be restored on an operator's own etcd

State: mended
Class: refused
Found by: a trial of a lead about the bounds of a restore

**How it showed.** A backup with 985 captures got `53400`, and the cluster was left with an unfinished restore.

**Cause.** Each name of a lot added the same condition on the manifest that has all the files. The lots were cut without counting that, and such an etcd takes fewer operations than the nodes' own.

**Fix.** A swap has each condition once.

**Test.** `a_source_counts_once_however_many_names_of_a_commit_take_its_files` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
