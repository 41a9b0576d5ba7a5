# An analyst could fill etcd's quota, and the cluster never answered again

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** `DROP CAPTURE IF EXISTS` of many absent names wrote a megabyte each time, until etcd raised its alarm
for good.

**Cause.** etcd compacted only every five minutes, nothing cleared its alarm, and the removal of nothing was committed.

**Fix.** The leader compacts every second (`etcd/upkeep.rs`). On the alarm each voter compacts, defragments and disarms,
also on a folder that 0.2 left so. A change that changes nothing is not committed. With `--etcd` the log names the
alarm.

**Test.** `bugs/mended/clusters/full_etcd_quota_kills_cluster.py`.

**Cost.** One more entry a second in the voters' log.
