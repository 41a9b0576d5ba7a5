# With `--etcd`, one zone that cannot reach etcd stops every read and write in the other zones too, for as long as it lasts

State: mended
Class: faults
Found by: a tester (a model) of zones and etcd

**How it showed.** Of nine nodes, the first zone's three lost etcd, but not the other nodes. The six others got `WI002` for everything. The same cut of the last zone does no harm.

**Cause.** `errand::delegates` names a group's first three nodes, whatever their zones. `CatalogClient::race` asks nobody else while those answer pings, and they never give an errand up.

**Fix.** A node's first three delegates lie in three zones. In a cluster of up to 48 nodes, one whose three delegates are all overdue also asks the operator's etcd itself.

**Test.** `nodes_that_are_cut_from_an_operators_etcd_stop_no_others` in `simulation/zones.rs`.

**Cost.** None.
