# A lost zone whose machines return empty before its network does founds a second cluster

State: mended
Class: lost
Found by: a tester (a model) of the cluster

**How it showed.** Of nine nodes in zones of 5, 2 and 2, the first zone came back empty behind a cut. It founded a cluster, acknowledged writes, and stopped the true one when the network returned.

**Cause.** Any `--nodes` empty callers passed for the founders, on the grounds that three empty nodes are more than a cluster may lose. A zone can be more.

**Fix.** Empty nodes found a cluster unasked only if no loss that is survived looks like them: they are three at least, every seed is among them, and they are not all in one zone. Otherwise they [wait for `whatif cluster init`](../asking-the-operator.md).

These were considered, and fail:

- Most of the seeds. One zone may have most, or all.
- Every seed, and nothing more. One zone may have all.
- Letting the older cluster win when the two meet. That drops the writes which the younger has acknowledged.

**Test.** `voting::a_zone_that_returns_empty_behind_a_cut_founds_no_cluster` and `voting::founders_that_lack_a_seed_wait_for_the_order`.

**Cost.** One command, once, for a first start with a seed missing, or with one `--zone` on all founders.
