"""A large MERGE deletes a key under ON DELETE RESTRICT, though a row that it inserts refers to that key. A small one is refused.

Promises: 107 and 116. PostgreSQL refuses both: with 23503, or with 23505 if its plan inserts first. The page of `merge_ignores_restrict` admits it, and is marked mended.
Cause: `change_in_lots` in session/src/lots.rs checks RESTRICT before `merge` in change.rs has made the insertions.
"""

import lab

TABLES = """CREATE TABLE staff (id integer PRIMARY KEY, boss integer REFERENCES staff ON DELETE RESTRICT, note text); CREATE INDEX ON staff (boss);
INSERT INTO staff SELECT n, NULL, '' FROM generate_series(1, 500000) n;
CREATE TABLE sheet AS SELECT n AS id, md5(n::text) AS note FROM generate_series(1, 500001) n"""
MERGE = """MERGE INTO staff USING (SELECT * FROM sheet WHERE id <= {} OR id = 500001 ORDER BY id) sheet ON staff.id = sheet.id
WHEN MATCHED AND staff.id = 5 THEN DELETE WHEN MATCHED THEN UPDATE SET note = sheet.note WHEN NOT MATCHED THEN INSERT VALUES (5, 5, 'new')"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "400"]) as cluster:
    db = cluster.connect()
    lab.must(db, TABLES), lab.must(oracle, TABLES)

    def agrees(rows):
        got, right = (lab.rerun(it, "SELECT 1", MERGE.format(rows)) for it in (db, oracle))
        print(f"{rows} rows\n  we give {got}\n  right   {right}")
        assert str(right).startswith("ERROR 23")
        return str(got).startswith("ERROR 23")

    assert agrees(10), "the control fails"
    shows = not agrees(500000)
lab.verdict(shows, "a MERGE in lots passes RESTRICT")
