# Voters exit when every disk fills at once, though each node holds a ballast for that

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** etcd met a full disk in the half second before its node looked.

**Cause.** Its database is a sparse file, so the next page needed a new block.

**Fix.** The node allocates the database's blocks 8 MiB ahead, from outside. A voter that exits all the same returns on its own log as soon
as there is room.

**Test.** `bugs/mended/clusters/voters_exit_when_every_disk_fills.py`: no voter exits in four fillings.

**Cost.** 8 MiB on each voter's disk.
