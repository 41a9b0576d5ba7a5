"""Ten rows of a keyed join to a view that unnests a list now sort the whole join, if there is an OFFSET (even 0), a further join, or the join is FULL.

New in 32076cd8: the program before it answers each within half a second, and PostgreSQL in milliseconds. Now each passes its timeout.
Promise: docs/sql.md, plain queries as in PostgreSQL. The journal's costs name only "one more window", and a further table that is "still" sorted whole.
Cause: `nested_loop_side` (language/src/build/inherit/mod.rs) now marks a keyed side that has runs, so a client's LIMIT inherits an order.
`limit_runs` spares the sort only without OFFSET (bind/order.rs), without a full join, and if no condition reads two sides (inherit/first_rows.rs).
Control: the first page, without OFFSET.
"""

import lab

TABLES = """CREATE TABLE t AS SELECT g AS id, g % 1000 AS k, ARRAY[9, g % 7, 4] AS list, 'note ' || g AS s FROM generate_series(1, 400000) g;
CREATE TABLE u AS SELECT g AS id FROM generate_series(1, 1000) g; CREATE VIEW m AS SELECT id, k, s, e FROM t, unnest(list) e;
SET statement_timeout = '5s'"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)

    def answers(query):
        rows, seconds = lab.timed(lab.run, sql, query)
        print(f"{query}\n  {seconds} s: {rows if lab.failed(rows) else len(rows)}")
        return not lab.failed(rows)

    assert answers("SELECT * FROM t JOIN m USING (k) LIMIT 10"), "the control fails"
    right = [
        answers("SELECT * FROM t JOIN m USING (k) LIMIT 10 OFFSET 0"),
        answers("SELECT * FROM t JOIN m USING (k) JOIN u ON u.id = m.e LIMIT 10"),
        answers("SELECT * FROM t FULL JOIN m USING (k) LIMIT 10"),
    ]
lab.verdict(not all(right), "a page of a join to a list sorts the whole join")
