# A backup waits minutes for a node that cannot reach S3

State: mended
Class: faults
Found by: a tester (a model) of the operator's tools

**How it showed.** A firewall dropped one node's packets to the store. A backup of 30 kB took over two minutes.

**Cause.** That node looked for the archive without a limit of time, in each pass.

**Fix.** It looks once in a pass, for 5 s, and then leaves its shards to the coordinator. So does a restore's.

**Test.** `bugs/timed/backup_waits_minutes_for_a_node_without_s3.py`.

**Cost.** None.
