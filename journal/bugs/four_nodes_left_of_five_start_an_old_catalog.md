# A cluster that has shrunk to four nodes starts unaided from old images of its disks

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** It answers without an acknowledged load, and takes writes. One of five nodes is retired, and images are taken. The cluster grows again and
takes a load. After a power cut the four start on the images while the new node is off. They count 1 row of 1,001.

**Cause.** after a retirement four nodes keep four voters: `next_step` (crates/cluster/src/voters/succession.rs) removes a surplus only above five. And
`is_current_with` (voters/proof.rs) takes two possible images among four for proof, since `blind <= voters / 2`. docs/recovery.md has no row for four voters.
The control is a cluster that was founded with four nodes, and so has three voters.

**Fix.** Among fewer than five voters, [at most one may have restarted](../cold-start.md#four-voters), however the cluster came to have them.

**Test.** `voters::histories`, for one to six voters and any number of images, and `four_voters_or_fewer_resume_only_if_at_most_one_of_several_has_restarted` in
`cluster/src/voters/resume.rs`.

**Cost.** Four voters take `whatif cluster recover` after a cold start, or after two of them have restarted together.
