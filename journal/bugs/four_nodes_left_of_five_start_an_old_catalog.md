# A cluster that has shrunk to four nodes starts unaided from old images of its disks

State: open
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** It answers without an acknowledged load, and takes writes. One of five nodes is retired, and images are taken. The cluster grows again and
takes a load. After a power cut the four start on the images while the new node is off. They count 1 row of 1,001.

**Cause.** after a retirement four nodes keep four voters: `next_step` (crates/cluster/src/voters/succession.rs) removes a surplus only above five. And
`is_current_with` (voters/proof.rs) takes two possible images among four for proof, since `blind <= voters / 2`. docs/recovery.md has no row for four voters.
The control is a cluster that was founded with four nodes, and so has three voters.

**Fix.** None yet.

**Test.** `bugs/long/lost/four_nodes_left_of_five_start_an_old_catalog.py`, which is expected to fail.
