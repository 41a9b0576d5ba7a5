"""`to_jsonb(customer)` in a function with the parameter `customer` gives the argument, and not the row of `customers customer`.

Promise: P135, P119. In a body, a table's whole row goes before a parameter of that name, as a column does.
Cause: `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, and any column goes before a whole row.
"""

import lab

SETUP = [
    "CREATE TABLE customers (id integer, name text); INSERT INTO customers VALUES (1, 'Ida'), (2, 'Jon')",
    "CREATE FUNCTION other(k integer) RETURNS text RETURN (SELECT to_jsonb(customer)::text FROM customers customer WHERE id = $1)",
    "CREATE FUNCTION doc(customer integer) RETURNS text RETURN (SELECT to_jsonb(customer)::text FROM customers customer WHERE id = $1)",
]
CONTROLS = [
    "SELECT other(1)",
]
QUESTIONS = [
    "SELECT doc(1)",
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
lab.verdict(shows, "a parameter takes the place of a whole row")
