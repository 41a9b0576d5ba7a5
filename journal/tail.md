# The tail, and the catalog's traffic

## Two silent nodes

**The problem.** Each link of a read found a silent node for itself, in 450 ms. Chains of five had been seen ([faults](faults.md), 10), and each was shortened by hand.
`simulation/tail.rs` aims two pauses at a read's relays, proxies and the holders of a manifest that nobody has yet, 150 times on 26 nodes.

| Option | Longest read | Over 1.2 s | |
|---|---:|---:|---|
| As it was | 1.84 s | 13 | |
| A deadline that shortens each wait as the read gets older | | | Not built. A read that is long and healthy would take busy nodes for dead, and repeat their work just when there is too much. |
| A deadline that counts only the time lost in waits | | | Not built. That count must travel on every request and reply, and then the names may as well. |
| Requests and replies carry who has just been found silent | 1.04 s | 0 | Built (`transport/news.rs`). |

So there is no clock that ends a read, but a bound on its waits: one for each silent node, and one more if a relay dies with its news. It does not cover a statement that has
to ask the catalog during an election, as for a name that its node does not know.

## A clean restart

Writes waited for a full set of voters, so for the learner that replaced a voter which had left, or had come back. Now the learner catches up while the other still votes, and a node
that is down waits for its own voter before it asks to be up. The longest single insert through another node, in seconds, while three voters were stopped and started in turn. The four ran side by side,
with little optimisation and a load of 180; an insert took 0.2 to 0.3 s when calm.

| | While one stops | While it starts |
|---|---|---|
| Seven nodes, before | 2.69, 1.88, 3.06 | 0.42, 0.29, 0.31 |
| Seven nodes, after | 0.53, 0.37, 0.37 | 0.46, 0.30, 0.40 |
| Five nodes, before | 0.44, 0.37, 0.32 | 0.81, 1.35, 7.13 |
| Five nodes, after | 0.56, 0.28, 0.26 | 0.58, 0.47, 0.38 |

A node that limps still costs writes up to 6.7 s in the first seconds, until it is put aside, and at most 0.34 s afterwards.

## What the catalog sends

Every node read the whole map at each change, and the map grows with the nodes. Now it reads the last changes (`placement/changes.rs`). Megabytes from the catalog in a simulated minute,
with four shards a node (`simulation/traffic.rs`):

| Minute | 50 nodes | 200 | 1,000 | Calls at 1,000 |
|---|---|---|---|---|
| Calm. In the larger two, work is levelled once. | 0.4 → 0.4 | 10.4 → 1.8 | 135 → 9.6 | 7,062 |
| A load of every shard | 0.4 → 0.4 | 1.6 → 1.6 | 7.4 → 7.4 | 7,066 |
| Two nodes are lost, and their shards move | 1.2 → 0.5 | 14.7 → 2.1 | 389 → 16.6 | 9,048 |

Between 1,000 nodes there were 128,000 to 142,000 calls in each of those minutes, nearly all of them pings that keep connections warm.

We had expected nothing to be left that grows for each node, and first wrote the test so. But levelling hands over a share of *all* shards, at three bytes each, and every node is told.

**Manifests are not cut up.** One grows with the shards, and every node fetches every one, from a neighbour and not from the catalog. So a commit costs each node bytes in proportion to the
cluster, and all together the square. Any node plans any statement from the files' bounds, so to end that the planning would have to move to the holders.

A file's entry, with its bounds, takes about 500 bytes for Larkspur's calls and 270 for terms: on a lone node, 201 and 653 files of calls made manifests of 107 and 328 kB, and `revenue`'s 802 and
2,598 files made 231 and 689 kB. So 4,000 shards would have 2 MB for each file a shard. zlib would take off 68 to 81%, and was not built in.
