# With no fault at all, nodes lose their leases and refuse reads, once a few thousand names change beside open transactions

State: mended
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Each of twelve nodes had an idle transaction, and 3,600 views were dropped. The delegates were marked down in turn, and reads there waited or got `WI002`, until the transactions ended.

**Cause.** A heartbeat lists each superseded manifest that its node holds. `Delegate::take_batch` bounds a batch by count, etcd refuses one of over 1.5 MiB, and it is sent again without end.

**Fix.** A heartbeat lists the latest 64, and gives the first and last stamp of the rest. What is superseded later is still released. A delegate cuts its batches at 512 KiB.

**Test.** `a_heartbeat_stays_small_and_keeps_all_that_its_node_holds` in `simulation/delegates.rs`.

**Cost.** Beside a node that holds over 64 old versions, others of that time keep their room as long.
