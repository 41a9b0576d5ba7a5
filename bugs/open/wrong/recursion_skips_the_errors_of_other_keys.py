"""A WHERE on a recursion's key hides the errors of all other keys, also under MATERIALIZED. So does reading a materialised query from a step.

Promise: 127 and 131. PostgreSQL always materialises a recursion, and moves no condition into it.
What happens: account 2 divides by zero. Asked for account 1, PostgreSQL gives 22012, and we give rows.
Cause: Binder::cte in language/src/bind/cte.rs notes no whole part for a query that reads itself, and Recursion::on_seed in algebra/src/recursion/mod.rs
moves the condition to the seed.
Control: a condition on another column.
"""

import lab

TABLES = "CREATE TABLE accounts (id integer, months integer); INSERT INTO accounts VALUES (1, 3), (2, 0)"
LEDGER = """WITH RECURSIVE ledger (id, months, month, due) AS MATERIALIZED (SELECT id, months, 0, 0 FROM accounts
  UNION ALL SELECT id, months, month + 1, 120 / months FROM ledger WHERE month < 2) SELECT sum(due) FROM ledger WHERE """
CONTROL = LEDGER + "month = 1"
QUERIES = [
    LEDGER + "id = 1",
    """WITH RECURSIVE dues AS MATERIALIZED (SELECT id, 120 / months AS due FROM accounts),
  w (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM w JOIN dues ON id = n) SELECT n FROM w""",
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
