# Leads that were no bugs

| [Lead](leads.md) | What was found |
|---|---|
| A bound parameter in a question in `FROM` is refused | It was never supported, and gets `0A000` with a hint. The manual now says so. One in the `WHAT IF` around the question works. |
| A sweep of 20,000 points is refused on 512 MiB | It did not repeat in ten sweeps: in one plan and point by point, with two axes, an axis from a query, draws, a million rows in `FROM`, and 100,000 points. |
| `ROLLBACK AND CHAIN` after a failure keeps `READ ONLY` and the isolation level | PostgreSQL's manual promises that. Version 15.18 does so too if the failed block had a savepoint or was itself chained, and otherwise falls back to a writable `READ COMMITTED`. We do not copy that. |
| Once Delta has widened a float to a double, 0.1 is 0.1 as a partition's value, and 0.10000000149 in a file | deltalake 1.8.0 reads the same two values. |
| On an empty table, `TRUNCATE; COPY` and `DELETE; COPY` both commit | They do, in either order. The `DELETE` changes no row, so that is snapshot isolation. Under `SERIALIZABLE` the second gets `40001`, in either order. |
| `INFER` of a `real` beside integers gives 0.10000000149, and an external table 0.1 | The first column is a `float8`, to which the `real` is widened exactly, and the second a `numeric`. Cast to `real`, both are the file's value. |

These were tried too:

- A `GRANT` can combine the options of several roles. A member of two roles with one option each granted `SELECT, INSERT` at once, where PostgreSQL grants only one of them. After a statement for each, both had the same grants from the same grantors, so nobody gains a right by it. [The manual](../docs/access.md#unlike-in-postgresql) lists the difference.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy. Over 200,000 rows and with `WHY NOT` alone, the node was idle at once. With three more classes it used 3.8 s of a core in the next five, or 2.3 s with `level_cache = off`, and then none. That fits the baselines and levels which are made ahead, and those are given up after five minutes.
- The watchdog might probe another cluster's folder. A node of three was started on another cluster's folder, and then with only its store. It exited within a second both times, no probe's file appeared, and the store's files were as before. The watchdog starts only once a catalog that the folder believes has given the node a place.
- `cluster recover --etcd` of a sound catalog fails open transactions. One got `40001` at its commit, changed nothing, and succeeded when sent again. The command is the operator's word that etcd was restored. Only a node can show that it was, and the one that knows may be down, so the epoch is always raised.
- A restored table may have more captures than its new catalog can revoke at once. A lone node's table was filled with all that it takes, 514 with the longest names and 985 with short ones. On an operator's own etcd, whose bounds are the lowest, `REVOKE` succeeded after each restore. The second trial found [another bug](bugs/large_backup_cannot_be_restored_on_an_own_etcd.md). By reading, the bound on definitions refuses only what grows.
- `COPY … TO` a file keeps it when a later statement of its message fails. So does PostgreSQL: after `COPY (SELECT 1) TO …; SELECT 1/0` its file was there. [The manual](../docs/loading.md#writing-a-file) says so.
- One binary parameter is a `date` in one statement of a scenario and a `timestamptz` in the next. For 2000-01-01 we delete the same 3 and 6 rows as PostgreSQL does with one parameter, in one statement with two `DELETE`s. Sessions are always in UTC, and the value does not carry its client's zone.
- `SEEK $x FROM 0 TO 11 STEP 4` says `unreachable` for a target of 10. The range has 0, 4 and 8, as `generate_series` does, and the detail says that these three were tried.
- `WHAT IF (SET $m = $m * 2) SWEEP $m IN (1, 2)` gives the answers for 2 and 4. That is meant, or the `SET` would do nothing. The manual had left it out.
- `ORDER BY $x` in a sweep sorts by a constant, as `ORDER BY $1` does in PostgreSQL. The manual now says so.
- `sources()` of an `EXCEPT ALL` gave three rows of the left side and one of the right. The result's two rows follow from all four. The manual now says so.
- `Relation::select` drops NULL from the split keys. It does so only if no row has one, a later layer brings its own split keys, and a column's first NULL has the capture made afresh. Three captures over joins gave 45 right answers through refreshes that added such rows.
- A capture over a view is `stale` after a column's rename. So is one over the table itself, as in version 0.4: the rename is a new version, and a refresh may give other columns. `golden/stale_behind_a_view.slt` first expected otherwise, and now has both.
