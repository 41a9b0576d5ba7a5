"""After ADD COLUMN, a view over a question loses every key of `to_jsonb(t)` that its text does not spell, so a sum of 30 becomes NULL.

Promise: P23, P24. A stored text keeps its meaning, and a mismatch is an error.
Cause: `columns_written` (crates/language/src/parse/identifiers.rs) takes a column for used only if its word or a `*` is in the text, and knows no whole row.
`Writer::as_bound` (crates/tables/src/write_out.rs) then leaves the others out.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        "CREATE TABLE staff (id integer, grade integer, pay integer); INSERT INTO staff VALUES (1, 1, 10), (2, 1, 20)",
    )
    lab.must(
        sql,
        "CREATE VIEW docs AS SELECT * FROM (WHAT IF (UPDATE staff SET grade = 2) SELECT to_jsonb(staff) AS doc FROM staff) q",
    )
    QUESTION = "SELECT sum((doc ->> 'pay')::integer), min(doc::text) FROM docs"
    assert lab.run(sql, QUESTION)[0][0] == 30, "the control fails"
    lab.must(sql, "ALTER TABLE staff ADD COLUMN note text")
    got = lab.run(sql, QUESTION)
    print(f"we give {got}\nright   a sum of 30")
lab.verdict(lab.failed(got) or got[0][0] != 30, "a view's whole row loses its columns")
