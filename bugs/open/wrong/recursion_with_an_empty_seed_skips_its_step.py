"""A recursion whose seed has no row gives none, though its step has a branch that needs no earlier row. PostgreSQL always runs the step once.

Promise: 131 and 11.
What happens: the accounts on a list and all below them, with the key accounts always added in the step. A scenario that empties the list gives NULL for 50.
Cause: Run::recursion in term_executor/src/recursion.rs and RecursionStep::start in table_executor/src/recursion.rs stop at the first round without rows,
also if that is the seed.
Control: the list has a row.
"""

import lab

TABLES = """CREATE TABLE listed (id integer); INSERT INTO listed VALUES (1);
CREATE TABLE accounts (id integer, parent integer, is_key boolean, fee integer);
INSERT INTO accounts VALUES (1, NULL, false, 10), (2, NULL, true, 20), (3, 2, false, 30)"""
QUERY = """WITH RECURSIVE billed AS (SELECT id FROM listed
  UNION (SELECT a.id FROM billed b JOIN accounts a ON a.parent = b.id UNION SELECT id FROM accounts WHERE is_key))
SELECT sum(fee) FROM billed JOIN accounts USING (id)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES), lab.must(sql, f"CREATE CAPTURE fees AS {QUERY} ALLOW (ALL)")

    def agrees(statement):
        got, right = (
            [lab.run(sql, f"WHAT IF ({statement}) {asked}") for asked in ("TABLE fees", QUERY)],
            lab.rerun(oracle, statement, QUERY),
        )
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return got == [right, right]

    assert agrees("UPDATE listed SET id = 3"), "the control fails"
    shows = not agrees("DELETE FROM listed")
lab.verdict(shows, "an empty seed ends a recursion before its first step")
