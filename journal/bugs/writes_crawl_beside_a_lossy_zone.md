# While a zone drops 30% of its packets, a write takes about 10 s

State: open
Class: faults
Found by: a tester (a model) of overload

**How it showed.** On six nodes, a client of a sound one got a few commits in 20 s. With the same links cut outright it got tens.

**Cause.** Nothing remembers who has just held up a write. `make_known` waits up to a lease, twice a commit, for each node that counts as up, and one heartbeat makes it so. `Write::conclude` also waits its whole timeout for five voters.

**Fix.** None yet. Count the nodes that can do the job, and remember which have just failed at it. No live lease may be skipped.

**Way round.** Cut the zone off, or stop its nodes.

**Test.** `bugs/open/faults/writes_crawl_beside_a_lossy_zone.py`.

**Cost.** None.
