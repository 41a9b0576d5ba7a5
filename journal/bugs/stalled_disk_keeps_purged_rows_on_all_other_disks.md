# While one node's disk is stalled, purged rows stay on the disks of all the others

State: mended
Class: security
Found by: a tester (a model) of the promises

**How it showed.** One of six disks was frozen. Long after a `PURGE`, the five sound nodes still had the customer's name.

**Cause.** Repair held a view, and so pinned every name's version, while it removed files. That blocked without bound, and the node's heartbeats went on reporting the pins.

**Fix.** A pass lets go of the pins once it has read the lists.

**Test.** `keeping::a_disk_that_stalls_while_it_collects_keeps_nothing_on_the_others`.

**Cost.** Each pass copies the list of writes and of superseded manifests.
