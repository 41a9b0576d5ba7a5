"""`jsonb_agg(i)` over a function that RETURNS TABLE of one column gives [{"id": 1}, …] for [1, …].

Promise: P135, P119. The row of a function with one column is that column's value.
Cause: `Binder::inlined_in_from` (crates/language/src/bind/inline.rs) does not mark its item as a scalar's, as built-in functions do.
"""

import lab

SETUP = [
    "CREATE TABLE customers (id integer, name text); INSERT INTO customers VALUES (1, 'Ida'), (2, 'Jon')",
    "CREATE FUNCTION both_() RETURNS TABLE (id integer, name text) LANGUAGE sql AS 'TABLE customers'",
    "CREATE FUNCTION ids() RETURNS TABLE (id integer) LANGUAGE sql AS 'SELECT id FROM customers'",
]
CONTROLS = [
    "SELECT jsonb_agg(i ORDER BY id)::text FROM both_() i",
]
QUESTIONS = [
    "SELECT jsonb_agg(i ORDER BY id)::text FROM ids() i",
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
    shows = not all([agrees(it) for it in QUESTIONS])
lab.verdict(shows, "a function's only column is wrapped in an object")
