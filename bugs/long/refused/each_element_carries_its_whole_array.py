"""`LEFT JOIN LATERAL unnest(tags) ON true` over one array of 12,000 integers gets 53200 on a node of 1 GiB, and so does
`ARRAY(SELECT … FROM unnest(tags))` over two of 20,000. The same rows by CROSS JOIN take 20 ms. Over 5,000 arrays of 300, neither ends in 6 s.

Promises: 64 (an array may have 16 MiB, "more than a million numbers") and 122 (every listed form of arrays).
Cause: a correlated `unnest` is decorrelated (language/src/build/decorrelate) with the array itself as its key: the distinct arrays are
unnested, and each element then carries its whole array through a join (`IS NOT DISTINCT FROM`), a window or a grouping, which hash and copy it.
"""

import lab

TABLES = """CREATE TABLE one AS SELECT array_agg(g) AS tags FROM generate_series(1, 12000) g;
CREATE TABLE two AS SELECT array_agg(g + i) AS tags FROM generate_series(1, 2) i, generate_series(1, 20000) g GROUP BY i"""
CASES = [
    (
        "SELECT count(tag) FROM one CROSS JOIN unnest(tags) tag",
        "SELECT count(tag) FROM one LEFT JOIN LATERAL unnest(tags) tag ON true",
    ),
    (
        "SELECT count(tag * 2) FROM two CROSS JOIN unnest(tags) tag",
        "SELECT sum(cardinality(ARRAY(SELECT tag * 2 FROM unnest(tags) tag))) FROM two",
    ),
]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql, shows = cluster.connect(), False
    lab.must(sql, TABLES), lab.must(sql, "SET statement_timeout = '30s'")
    for control, query in CASES:
        (right, quick), (got, took) = lab.timed(lab.must, sql, control), lab.timed(lab.run, sql, query)
        print(f"{query}\n  we give {got} in {took} s\n  control {right} in {quick} s")
        shows |= got != right or took > 20 * quick + 1
lab.verdict(shows, "a correlated unnest takes memory by the square of its array's length")
