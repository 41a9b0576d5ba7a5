# A backup fails or hangs if one node's uploads to S3 do

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** One node's token expired, or its proxy answered 502, and the backup got `58000`. If only its uploads hung, so did the backup.

**Cause.** A node kept its shards after a write of unknown outcome, since a local file may then not be synced, and most errors of S3 count as such. [Its looks at the archive](backup_waits_for_a_node_that_loses_s3_midway.md) only read.

**Fix.** An object in S3 is whole or absent, so there the shards go to the coordinator. So they do once an upload has taken 20 s, and a second more for every 256 KiB.

**Test.** `bugs/mended/backup_fails_for_one_nodes_expired_token.py`, and `bugs/timed/backup_fails_for_one_nodes_way_to_s3.py`.

**Cost.** Over a link that is slower than that, the coordinator copies alone. It has no such limit.
