# One disk of five that is below its reserve has every write that is sent to its node refused with `53100`

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** Four disks were nearly empty. The fifth node was `up` and passed `/readyz`, but an `INSERT`, a capture and even a `REVOKE` got `53100` there.

**Cause.** `Replicator::stage_bytes`, and probably the loader, put each new file on the coordinator's own disk first.

**Fix.** A node whose disk refuses a new segment serves it from memory until three others have it (`Fetcher::offer`). That goes for rows, terms, lists and manifests.

**Test.** `a_node_without_room_commits_on_the_disks_of_others` in `simulation/staging.rs`, and `a_full_disk_costs_no_copy_and_no_answer` on real nodes.

**Cost.** Each job on such a node stages one segment at a time.
