# One stalled disk hung every other node's writes

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** An `INSERT` waited for ever for the copy on a node that still answered pings.

**Cause.** A call waited for as long as its peer answered pings, which never touch the disk.

**Fix.** When a probe of the disk has gone 15 s without any write being finished, the node falls silent to all but notices, and later loses its shards. Before that, a writer asks a substitute beside a copy that is overdue, and a node whose small reads are stuck holds back its pings, so that readers go elsewhere within a second.

**Test.** `no_write_hangs_on_a_stalled_disk` in `cluster/src/simulation/keeping.rs`. `copies_are_kept_under_faults_that_last` holds reads to their 2 s beside stalled disks.

**Cost.** A write can wait about 17 s when a disk first stalls.
