# While a zone drops 30% of its packets, a write takes about 10 s

State: mended
Class: faults
Found by: a tester (a model) of overload

**How it showed.** On six nodes, a client of a sound one got a few commits in 20 s. With the same links cut outright it got tens.

**Cause.** Nothing remembers who has just held up a write. `make_known` waits up to a lease, twice a commit, for each node that counts as up, and one heartbeat makes it so. `Write::conclude` also waits its whole timeout for five voters.

**Fix.** A node whose links keep losing packets steps aside as one that limps does, and a whole zone of three may do so ([who can do the job](../who-can-do-the-job.md)). No lease is skipped: the node waives its own.
The script then counted 71 commits, and 73 beside dead links. The first came after 18 s.

**Test.** `a_node_with_lossy_links_steps_aside…` in `simulation/stepping_aside.rs`, `a_whole_zone_may_step_aside…` in `placement/zones.rs`, and `bugs/timed/writes_crawl_beside_a_lossy_zone.py`.

**Cost.** Each node makes 13 small calls a second. A node whose links alone are saturated for long can pass for lossy.
