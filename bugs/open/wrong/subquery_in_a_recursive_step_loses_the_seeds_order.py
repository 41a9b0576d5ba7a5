"""A correlated subquery or a function in a recursion's step makes all its rounds, the seed too, come sorted by value.

Promise: 132. docs/sql.md: "within a round as the first rows that they stem from, if those are sorted or listed".
What happens: the seed is sorted by priority, and LIMIT 1 takes account 1 for account 3.
Cause: order_of_recursion in language/src/build/inherit.rs hands the seed's order on only if goes_row_by_row. A subquery that is decorrelated over a domain
reads the last round twice, and one with a LIMIT becomes a window, so RowByRow::of in algebra/src/recursion/partition.rs gives up.
Control: a constant in the place of the subquery.
"""

import lab

TABLES = """CREATE TABLE accounts (id integer, priority integer); INSERT INTO accounts VALUES (1, 2), (3, 1);
CREATE TABLE rates (since integer, rate integer); INSERT INTO rates VALUES (0, 10), (5, 20)"""
LEDGER = """WITH RECURSIVE ledger (id, month, owed) AS ((SELECT id, 0, 0 FROM accounts ORDER BY priority)
  UNION ALL SELECT id, month + 1, owed + {} FROM ledger WHERE month < 1) SELECT {}"""
ENDS = ["array_agg(id)::text FROM ledger", "id FROM ledger LIMIT 1"]
RATE = "(SELECT rate FROM rates WHERE since <= month ORDER BY since DESC LIMIT 1)"

assert not lab.differences(TABLES, [LEDGER.format(10, end) for end in ENDS]), "the control fails"
lab.verdict(
    lab.differences(TABLES, [LEDGER.format(RATE, end) for end in ENDS]) > 0,
    "a subquery in the step takes the seed's order away",
)
