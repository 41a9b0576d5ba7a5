# A refresh on many nodes

**The problem.** Under the operator's feed, what each node sent grew with the cluster, and terms were read from disk again at every refresh.

## Where it went

Local nodes of 100,000 calls each, and a batch of 250 calls a node with two changes of plan. The calls were counted from the packets. Each figure is for one node and one batch with its five refreshes, and is the mean of four batches.

| Calls; kB | 12 nodes | 48 nodes |
|---|--:|--:|
| All | 301; 3,581 | 460; 8,570 |
| Requests over 64 KiB | 3; 581 | **20; 4,604** |
| Other stages | 30; 518 | 52; 935 |
| Patching shard by shard | 10; 325 | **5; 116** |
| `Keep`, with a small file | 171; 1,400 | 179; 1,330 |
| Reading manifests and merged layers | 22; 482 | 30; 1,066 |

From 8 to 24 nodes nothing grew but the last row, so we first blamed the excerpts of changed customers' calls. **The cause is a heavy key.** With 192 shards five customers are split, and then no table of terms is [patched shard by shard](feed.md#not-solved).
The changed groups go to the coordinator, and from there to every node: as a list, as a join's side, and as rows of which each shard keeps its own. A search for removed terms by their id also asks every shard.

## What was changed

| Change | Before | After |
|---|--:|--:|
| **A holder is sent only its own keys and rows** (`dataflow/src/step/own_keys.rs`). Beside a list of distribution keys, a refresh makes no other long list. A node's kB for `invoices`; `bills`; `itemised`, on 12 nodes with 192 shards and the 48's data | 2,352; 1,825; 800 | 1,230; 895; 766 |
| **A refresh keeps the columns that it reads** of a warm capture, as a scenario does. MB read by five refreshes on a node of 15 million calls, after a corrected call; after a customer's change, in the third round | 82; 104 | 0; 0 |
| **A circuit's backlog hands on the terms that it has found** (`circuit/src/follow.rs`). Once one term was masked, each later refresh passed over the whole leaf again. That was a fifth of the processor time of five refreshes after a plain insert | A pass at each refresh | A pass only for terms that have newly gone |

The first two are one run each. The bytes do not depend on the machine's load, but processor time does, and **none was measured after the changes.** The kept columns take a node about 60 MB for each shard, within the limit for open terms.

The first works on any stage, so a join's copied side and a long `IN` list gain too. It costs the sender a pass over the rows for each node that it asks, and a copy for each of what cannot be left out. So it is done only where that rest is small.

## What was not built

| | Since |
|---|---|
| Patching shard by shard beside heavy keys | It would also spare the rounds and the coordinator's work. But each plan would have to be parted by its key, and run in both ways. |
| One `Keep` a peer | Those calls do not grow with the cluster. A node's four shards have eight other holders among 23 peers, so files share a peer only across tables of terms. Their copies would have to wait for the commit, and `Staged` promises that they exist. Fewer files would gain more. |
| Reading only the changed runs | An id is stored in its order of loading, and not by run. |

## What stands in the way

- Each table of terms adds a file to each shard that has changed, and each file is two calls.
- Every node fetches each new layer of a merged level, and that grows with the batch.
- A list of ids that are not the distribution key still goes to all nodes, and so do a shuffle's requests.
