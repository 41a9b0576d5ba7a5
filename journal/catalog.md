# The catalog, and voters that cannot be trusted after a restart

**The problem.** The nodes run etcd themselves, and any node may come back with an empty disk or an old one. Raft
assumes that neither happens. An earlier trial had lost an acknowledged write to a wiped voter and a lagging one, and
an old disk cannot be told from a current one by looking at it.

**With a quorum** the answer is known: remove the member, add the node as a learner, promote it. We do that after every
stop, since we cannot know which stops were harmless. Founding uses the same steps, from one voter up to five;
`cluster up --nodes 12` took 1.9 s in all.

**Without a quorum**, as after a power cut, some disks must be trusted. The choices were:

| Way | Why not, or why |
|---|---|
| Start every voter from its disk | Not built. Two old disks and a lagging voter are a quorum, which is how the earlier trial lost its write. |
| `--force-new-cluster` on the best disk | Not built. As we understand etcd 3.4, it drops entries past the stored commit index, which may include acknowledged ones, and two nodes that each thought they were best would found two catalogs. |
| Compare the logs, and start a bare quorum, best first | Chosen. Each election then needs the best log's vote, and Raft does the rest. The price is reading etcd's log files ourselves (`etcd/log.rs`), because a running etcd that could tell us also votes. |

A voter that stays silent is waited for 20 s and then counts as one of the two losses. With no disk harmed, twelve
nodes that had all been stopped served again 1.1 s after `cluster up`, on three voters, and added the other two later.

**Only transactions.** Every request to etcd writes a key, so it goes through the log; watches and leases are not
used. A transaction that gets no answer is sent again to another member while the first stays out, so any of them can
run twice, or late. `Outcome` first had a field `applied`. The compiler reported it unused once all callers were
written: each has to read what happened instead. The simulation repeats one transaction in twenty, up to 20 s late.

## What went wrong

- **Counting a silent voter as a loss was not enough.** The independent fault check had a bare three voters
  acknowledge a load, kept two of them away for 45 s and gave the third an old disk. It resumed with the two laggards,
  and the load was gone. A change now waits for a fourth voter (2c28b0c). Five nodes with two down cannot have one, and
  refuse changes ([why](faults.md)). That wait was at first bounded by `unreachable_timeout`, and on a crowded machine a capture was
  refused while two lost voters were still being replaced. It now lasts longer if the catalog answers and four nodes are up.
- **The test still failed after that**, with two voters paused. A new etcd asks every member for its version and waits
  long for a paused one: the first learner took 21 s, and the second, with no paused member left, 3 s. Silent members are
  now all removed before a learner starts.
- **A node lost the catalog while the catalog was well.** The test that loses two voters three times over got
  `WI002` on one node. Nodes checked their membership only after a failed request or once a minute, so one whose favourite
  voter lasted could be left knowing none of the five. Now each change of the map prompts a check, and a node that finds
  no leader also asks the first nodes of the map (76d63e3).
- **200 nodes took 100 s to start**, 61 s of it with nothing happening. The controller waits for five voters before it
  founds the cluster, and the same one-minute check stood between it and the news (5d0074a).
  The next start took 27 s, at the same load.
- In that run (load average 170 on 32 cores) two working voters were replaced because their reports took over a
  second. Reports now get two.
- **A retired node came back from the dead**, through a late copy of one of its heartbeats (8 of 4,000 simulated runs).
  Beats now say whether they ask to join, and it takes two that do. The first fix counted any two heartbeats, and 2 of about
  30,000 runs still failed.
