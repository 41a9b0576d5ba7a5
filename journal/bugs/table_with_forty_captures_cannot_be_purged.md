# With `--etcd`, a table with about forty captures could be neither purged nor dropped

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `53400`: the catalog cannot change 46 names at once.

**Cause.** A transaction in etcd has 128 operations by default, and a commit takes three for each name.

**Fix.** Changes go in nested transactions of 64. Many conditions are checked by the writer, who then expects only that
the state has not changed since. The commit stays atomic, and takes about a thousand names.

**Test.** `together::one_commit_changes_more_names_than_etcd_takes_operations`.

**Cost.** Such a commit is tried again whenever any other change comes between its two steps.
