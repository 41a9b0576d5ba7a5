# A hangup ends the etcd of a node that runs under `nohup`

State: mended
Class: faults
Found by: a tester (a model) of the fixes to sweeps, classes and the protocol

**How it showed.** The voters came back by themselves, and a write waited 5.5 s.

**Cause.** [The handler for `SIGHUP`](node_stays_down_after_a_sighup.md) took the place of the inherited order to ignore it, so etcd started with the default.

**Fix.** The node ignores the signal, and so does its etcd.

**Test.** `bugs/mended/hangup_under_nohup_ends_a_voters_etcd.py`.

**Cost.** None.
