# One analyst's query spilled until the disk was full

State: mended
Class: security
Found by: a second reader

**How it showed.** A large sort took all 400 MiB of a small disk, the catalog's reserve too, and then got `58030`.

**Cause.** Spills were bounded only by DataFusion's default of 100 GiB.

**Fix.** All of a node's spills together must leave as much room as they take (`table_executor/src/spills.rs`). Past that the error is `53100`.
The bound is not by user, so one query can still keep others from spilling.

**Test.** `full_disks::spills_leave_room_for_others`.

**Cost.** A query that would spill more than half of the free room is refused, an administrator's too.
