# Dependencies

The design's versions had been read from repositories and never compiled together. These do, with Rust 1.95; `Cargo.lock`
is the authority.

| Job | Versions |
|---|---|
| Execution | datafusion 55.3.0, arrow and parquet 59.3.3, object_store 0.13.2 |
| SQL and the wire | sqlparser 0.62.0, pgwire 0.45.0, datafusion-pg-catalog 0.19.0 |
| Between nodes | tonic 0.14.11, prost 0.14.6, rustls 0.23.49, tokio 1.55.1, axum 0.8.9 |
| Catalog | etcd-client 0.21.1, redb 5.0.1 |

DataFusion 56 exists. We stayed on 55 for datafusion-distributed 4, which [our own exchange](exchange.md) has since replaced. The lock file
also holds a second pgwire (0.41.2) and two versions of num-bigint (0.4.8, which is ours, and 0.5.1).

What had to be worked around:

- datafusion-distributed numbers its stages only inside its query planner, which takes a logical plan. We give it an empty one,
  and a planner underneath that returns our physical plan.
- Its shuffle takes only hash partitioning, though DataFusion 55 can partition by range. See `execution.md`.
- It passes an external error between nodes as text, so ours print themselves as JSON there.
- DataFusion's joins treat the NULLs of all keys alike, and it does not export the type of an open spill file.
