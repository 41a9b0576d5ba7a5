# Whole folders at new addresses can neither start nor be recovered

State: mended
Class: faults

Found by: a tester of the operator's commands

**How it showed.** Three nodes were stopped cleanly, and started under other `--peer` and `--seeds`. They did not serve, and `whatif cluster recover` said that no voter
answers that has a log. (They now [wait for a seed of their cluster](restore_drill_takes_the_originals_rows.md), and say so.) Nothing is lost: at the old addresses they start again with their data.

**Cause.** A vote is tied to its address, so that a copy of a folder never votes beside the original. `plan` in `cluster/src/etcd/recover.rs` takes only the log of a voter at its own.

**Fix.** [`BACKUP` and `RESTORE`](../backups.md): a new cluster, at any addresses, takes all that the old one had. The folders themselves still do not start at new addresses
all at once, so whoever has no backup must start them at the old ones, and make one. A log at another address could be the last resort of a recovery. That was not tried, since copies that
are recovered beside their running originals would make two catalogs of one cluster.

**Test.** `bugs/mended/clusters/no_restore_at_new_addresses.py`, which now follows the manual's drill, and `whatif/tests/it/backups.rs`.

**Cost.** None.
