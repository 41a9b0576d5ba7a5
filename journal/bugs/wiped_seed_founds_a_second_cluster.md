# A seed that comes back with an empty disk founds a second cluster beside the living one

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The only seed of five nodes was wiped and started. It said that no table existed, and acknowledged writes that were then
lost.

**Cause.** It founded as soon as enough new nodes had called, itself included, and the running voters' calls came later.

**Fix.** Voters call on every seed each second, and a founder first listens for six. One that is called joins. If the whole cluster was off
meanwhile, nothing can tell it so; it then stops its voter as soon as the others call. Each new etcd has a random
cluster token, so two that were founded at one address never take each other's messages.

**Test.** `bugs/mended/clusters/wiped_seed_founds_a_second_cluster.py`.

**Cost.** A new cluster starts 6 s later, unless `whatif cluster up` has just made it.
