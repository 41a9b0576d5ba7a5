"""jsonb_to_record gives rows though a field is bad: under a LIMIT, on the right of a left join, and in a recursion's step. In part known, from
journal/bugs/to_recordset_skips_values_that_fail.md.

Promise: 127. docs/sql.md: "all rows and columns … of json[b]_to_record[set]".
What happens: rows, where every plan of PostgreSQL's gives 22P02. The first LIMIT is above a sort, and the second is never reached.
Cause: algebra/src/side_checks/search.rs makes no check for a part that a limit may stop or that an outer join pads, and does not look into a step.
Control: the plain query.
"""

import lab

TABLES = """CREATE TABLE events (id integer, properties jsonb); INSERT INTO events VALUES (1, '{"units": 2}'), (2, '{"units": "n/a"}')"""
RECORD = "jsonb_to_record(properties) r (units numeric)"
CONTROL = f"SELECT id FROM events, {RECORD}"
QUERIES = [
    f"{CONTROL} ORDER BY id LIMIT 100",
    f"{CONTROL} WHERE id = 2 LIMIT 1",
    f"SELECT id FROM events LEFT JOIN {RECORD} ON true",
    f"WITH RECURSIVE w (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM w JOIN events ON id = n, {RECORD}) SELECT n FROM w",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(query):
        got, right = lab.run(sql, query), lab.run(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees(CONTROL), "the control fails"
    shows = not all([agrees(query) for query in QUERIES])
lab.verdict(shows, "rows where PostgreSQL is sure to fail")
