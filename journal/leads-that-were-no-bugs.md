# Leads that were no bugs

| [Lead](leads.md) | What was found |
|---|---|
| A bound parameter in a question in `FROM` is refused | It was never supported, and gets `0A000` with a hint. The manual now says so. One in the `WHAT IF` around the question works. |
| A sweep of 20,000 points is refused on 512 MiB | It did not repeat in ten sweeps: in one plan and point by point, with two axes, an axis from a query, draws, a million rows in `FROM`, and 100,000 points. |
| `ROLLBACK AND CHAIN` after a failure keeps `READ ONLY` and the isolation level | PostgreSQL's manual promises that. Version 15.18 does so too if the failed block had a savepoint or was itself chained, and otherwise falls back to a writable `READ COMMITTED`. We do not copy that. |
| Once Delta has widened a float to a double, 0.1 is 0.1 as a partition's value, and 0.10000000149 in a file | deltalake 1.8.0 reads the same two values. |
