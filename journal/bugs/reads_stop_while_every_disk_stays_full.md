# Reads are refused while something else keeps every disk full, the ballast's room too

State: open
Class: faults

**How it showed.** Five disks were refilled twenty times a second. Reads went on until the catalog's log had grown by 11,000 entries, and then got `WI002`.

**Cause.** A lease is renewed by a write to the catalog. A voter exits when it needs a new file, as for
[a snapshot](voters_all_save_a_snapshot_at_once.md), and with three gone no lease is renewed.

**Fix.** None. It takes three full disks, which is past two faults, and all comes back by itself once there is room. Rarer snapshots only put it off, since etcd also
makes each file of its log anew. No proof says that it must be so. The voters' nodes could promise in memory that nothing is committed, and every voter wait out such a
promise when it starts. That would be a second kind of lease, on which the freshness of every answer would rest. It has not been tried.

**Test.** `bugs/open/faults/reads_stop_while_every_disk_stays_full.py`.

**Cost.** None.
