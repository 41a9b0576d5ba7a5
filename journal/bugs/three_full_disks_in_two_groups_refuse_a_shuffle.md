# Three full disks in two placement groups have a shuffle refused

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** On 26 nodes a join off the key got `53100`, though neither group had more than two full disks.

**Cause.** `Roll::note` remembers two full nodes of the whole cluster, and not of each group.

**Fix.** A node without room now [stages on others](one_short_disk_refuses_its_clients_writes.md). One that still fails, as when it must spill, is left out however many there are, and the first error of each costs no attempt.

**Test.** `every_full_disk_is_left_out_and_is_news_once` in `dataflow/src/exchange/roll.rs`.

**Cost.** None.
