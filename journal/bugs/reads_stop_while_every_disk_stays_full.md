# Reads are refused while something else keeps every disk full, the ballast's room too

State: open
Class: faults

**How it showed.** Five disks were refilled twenty times a second, beside small inserts. Reads went on for 75 s, and then got `WI002`. With more calls to the catalog it took 44 s.

**Cause.** A lease is renewed by a write to the catalog. A voter exits once its files have used the room that was allocated ahead
([voters_exit_when_every_disk_fills](voters_exit_when_every_disk_fills.md)), and with three gone no lease is renewed.

**Fix.** None. It takes three full disks, which is past two faults, and all comes back by itself once there is room. More room ahead only puts it off, since etcd
makes each file of its log anew. No proof says that it must be so. The voters' nodes could promise in memory that nothing is committed, and every voter wait out such a
promise when it starts. That would be a second kind of lease, on which the freshness of every answer would rest. It has not been tried.

**Test.** `bugs/open/faults/reads_stop_while_every_disk_stays_full.py`.

**Cost.** None.
