"""`unnest` of one array of 1.2 million members takes over five times as long as that of 120 with 10,000 each.

Promise: P122, P119. An array can have over a million numbers (docs/arrays.md), and PostgreSQL lists them in linear time.
Cause: `by_places` (crates/exact/src/kernel/nested.rs) splits the whole value again for each batch of places.
"""

import lab

ITEM = "unnest(array_fill(1, ARRAY[{n}]))"

with lab.Cluster(flags=["--memory-mib", "2048"]) as cluster:
    sql = cluster.connect()

    def seconds(values, members):
        query = f"SELECT count(x) FROM generate_series(1, {values}) g, {ITEM.format(n=f'{members} + g * 0')} x"
        runs = [lab.timed(lab.must, sql, query) for _ in range(2)]
        assert all(rows == [(values * members,)] for rows, _ in runs), runs
        return min(took for _, took in runs)

    many, one = seconds(120, 10000), seconds(1, 1200000)
    print(f"120 short ones: {many} s; one long one: {one} s")
lab.verdict(one > 5 * many, "listing one long value takes quadratic time")
