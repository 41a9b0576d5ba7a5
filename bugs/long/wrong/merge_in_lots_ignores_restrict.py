"""A large MERGE commits though it takes away a key that ON DELETE RESTRICT protects. Known from journal/bugs/merge_ignores_restrict.md.

Promise: 107 and 116.
What happens: the MERGE deletes account 0, and inserts another account 0 and a child of it. PostgreSQL gives 23503, and so do we for a small source.
With 500,000 more rows, which change nothing that the key reads, it succeeds.
Cause: change_in_lots in session/src/lots.rs checks RESTRICT before merge in change.rs has made the insertions.
Control: the same MERGE with 100 further rows.
"""

import lab

TABLES = """DROP TABLE IF EXISTS accounts, fixes;
CREATE TABLE accounts (id integer PRIMARY KEY, parent integer REFERENCES accounts ON DELETE RESTRICT, fee integer);
INSERT INTO accounts SELECT generate_series(0, {0}), NULL::integer, 1;
CREATE TABLE fixes (id integer, new_id integer, parent integer); INSERT INTO fixes SELECT generate_series(0, {0}), NULL::integer, NULL::integer;
INSERT INTO fixes VALUES (-1, 0, NULL), (-2, -2, 0)"""
MERGE = """MERGE INTO accounts a USING fixes f ON a.id = f.id WHEN MATCHED AND f.id = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET fee = f.id
WHEN NOT MATCHED THEN INSERT VALUES (f.new_id, f.parent, 0)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "400"]) as cluster:
    sql = cluster.connect()

    def agrees(rows):
        lab.must(sql, TABLES.format(rows)), lab.must(oracle, TABLES.format(rows))
        got, right = lab.run(sql, MERGE), lab.run(oracle, MERGE)
        print(f"{rows} rows\n  we give {got}\n  right   {right}")
        assert right.startswith("ERROR 23503")
        return lab.same(got, right)

    assert agrees(100), "the control fails"
    shows = not agrees(500000)
lab.verdict(shows, "a MERGE in lots is held only to NO ACTION")
