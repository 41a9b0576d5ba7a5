# With `--etcd`, one zone that cannot reach etcd stops every read and write in the other zones too, for as long as it lasts

State: open
Class: faults
Found by: a tester (a model) of zones and etcd

**How it showed.** Of nine nodes, the first zone's three lost etcd, but not the other nodes. The six others got `WI002` for everything. The same cut of the last zone does no harm.

**Cause.** `errand::delegates` names a group's first three nodes, whatever their zones. `CatalogClient::race` asks nobody else while those answer pings, and they never give an errand up.

**Fix.** None yet. Choose delegates across zones, and go round one that cannot reach etcd.

**Way round.** Stop that zone's nodes.

**Test.** `bugs/open/faults/one_zone_cut_from_own_etcd_stops_all_zones.py`.

**Cost.** None.
