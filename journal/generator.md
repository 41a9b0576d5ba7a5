# A generator that can make one shard

**The problem.** A cluster is filled in place: each node makes only its own shards' calls. The natural generator draws a
customer for each call from the call's number. Any *range* of calls can then be made alone, but a *shard* cannot: its
calls are those whose customer hashes to it, and the only way to find them is to draw every call's customer.

**The options.** Times are for one of 800 shards of 3 billion calls (4.0 million rows), on one core, three runs each,
within 1% of each other but for the first run of the rows (2%).

| Finding a shard's calls | Time | Grows with the cluster |
|---|---|---|
| Draw every call's customer and keep the shard's | 0.57 s for 100 million calls, so about 17 s; not run in full | yes: about 85 s a shard at 15 billion |
| Number the calls customer by customer | not built | no |
| Stand them in a line by customer, and shuffle the numbers (chosen) | 0.21 s | only with the customers |

Making the rows themselves takes 0.63 s either way.

The second is the simplest, and would have been dishonest: a table sorted by customer folds and compresses far better
than a real one, and `call_id` would give away `customer_id`. The third keeps its closed form (`traffic.rs`) and hides it
behind a Feistel permutation, which can be read both ways. A shard's calls are then sorted by id, so they arrive in the
order that the first option would give.

**What it costs.** A customer's count of calls is its expected value rather than a random draw. The skew is the same: a
test holds the hot group to its share.
