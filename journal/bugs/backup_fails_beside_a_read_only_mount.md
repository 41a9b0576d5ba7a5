# A `BACKUP` failed if one node had the folder mounted read-only

State: mended
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** On three nodes, the statement got `58000`, though its own node could write there.

**Cause.** A node left its shards to the coordinator only if it could not see the archive, or found it damaged.

**Fix.** It does so after any failure to copy, unless that is the cluster's, or may have left a file that is not synced.

**Test.** `bugs/mended/backup_fails_beside_a_read_only_mount.py`.

**Cost.** An archive that fails for all is tried once more before the statement fails.
