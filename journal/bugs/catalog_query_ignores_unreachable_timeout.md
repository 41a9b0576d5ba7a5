# Queries on pg_catalog and statements on users ignore the session's `unreachable_timeout`

State: mended
Class: faults
Found by: the promise check

**How it showed.** In seed 9107 of `bugs/history.py`, two reads of `pg_roles` got `57014` on a node that had been paused for 25 s, though no
`statement_timeout` was set. So did a read of `pg_namespace` in seed 9305. That alone breaks no promise, since P42 speaks of the other nodes. But its cause does, on a sound node too. With two of three voters paused
and `unreachable_timeout = '120s'`, a read of `pg_roles` and `CREATE USER` got `WI002` after 10 s, against P44. A read of `pg_class` and `SELECT current_user`
got `57014` after 20 s. A read of a table waited, and was answered.

**Cause.** The 20 s that bound the work of a query on `pg_catalog` begin before it asks the catalog what there is. And the server reads and writes
users with the node's timeout, not the session's.

**Fix.** The server asks for users with the session's timeout, also when it renews a user's rights before a statement. The 20 s begin once the
catalog has answered, end with the query, and are counted in steps of at most a second, so that a pause of the node does not use them up (`Account::within`).

**Test.** `bugs/mended/clusters/catalog_query_ignores_unreachable_timeout.py`, and `a_bound_ends_a_part_whether_it_computes_or_waits` in `scheduler/tests/it.rs`.

**Cost.** A query that first waits for its turn and then computes without a break can take up to 40 s in all.
