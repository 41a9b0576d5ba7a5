"""A view of `to_jsonb(t)` lacks a column that is added to t, and keeps a renamed column's old key.

Promise: P12, P119. A view's whole row is the table's row of today, as in PostgreSQL.
Cause: `Writer::as_bound` (crates/tables/src/write_out.rs) puts a subquery with the columns of then in the table's place, and a whole row is taken from that.
"""

import lab

SETUP = [
    "CREATE TABLE customers (id integer, name text); INSERT INTO customers VALUES (1, 'Ida'), (2, 'Jon')",
    "CREATE VIEW docs AS SELECT to_jsonb(c)::text AS doc FROM customers c",
]
CONTROLS = [
    "TABLE docs",
]
TRIGGER = [
    "ALTER TABLE customers ADD COLUMN tier integer DEFAULT 7",
    "ALTER TABLE customers RENAME name TO first_name",
]
QUESTIONS = [
    "TABLE docs",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(question):
        got, right = lab.run(sql, question), lab.run(oracle, question)
        print(f"{question}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    for step in SETUP:
        lab.must(sql, step), lab.must(oracle, step)
    assert all(agrees(it) for it in CONTROLS), "the control fails"
    for step in TRIGGER:
        lab.must(sql, step), lab.must(oracle, step)
    shows = not all([agrees(it) for it in QUESTIONS])
lab.verdict(shows, "a view's whole row is not the table's")
