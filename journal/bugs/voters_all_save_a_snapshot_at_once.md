# Disks that fill as the catalog reaches its 10,000th change end every voter

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `voters_exit_when_every_disk_fills.py` failed once in six runs of `make test`: three of five voters
exited in its third filling, which on an idle machine is about when the log reaches 10,000 entries. That run's etcd logs
are lost. A script that fills the disks at that very entry ends all five.

**Cause.** etcd writes a snapshot every 10,000 entries. That is a new file, whose block cannot be taken ahead, and etcd
exits if it gets none. All voters counted from the same entry, so all needed a block in the same half second before
their nodes gave up the ballast.

**Fix.** Each voter draws its own number, between 10,000 and 15,000, whenever it starts. One voter can still exit so,
and returns on its own log. That three do needs three such coincidences at once. For the end of a file of the log, see
`voters_all_outgrow_a_log_file_at_once`.

**Test.** `bugs/mended/clusters/voters_all_save_a_snapshot_at_once.py`.
In 180 more fillings under writes, two single voters exited, each at a snapshot, and no read was refused.

**Cost.** A voter keeps up to half as many entries again in memory and in its log.
