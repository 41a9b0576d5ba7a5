"""lower, upper, isempty, @>, && and a cast to text get XX000 on a range column that has NULLs and few different values, such as a contract's term.

Promise: 123 and 12. It takes a batch of a few dozen rows, so small tests miss it.
What happens: "the statement's work has crashed", with a panic at exact/src/nested/code.rs:114, in queries, writes and captures.
Cause: tabulated in exact/src/evaluate.rs computes a function once for each different text of a batch. The empty text that lies under a NULL is among
them, and is no range's code. It expects that to give an error, which it passes over, but Span::of panics.
Control: the same table without NULLs.
"""

import lab

TABLES = """CREATE TABLE contracts (id integer, term daterange, fee integer);
INSERT INTO contracts SELECT n, CASE WHEN n % 10 >= {} THEN daterange('2026-01-01', '2027-01-01') END, 10 FROM generate_series(1, 20000) n"""
STATEMENTS = [
    "SELECT sum(fee) FROM contracts WHERE term @> DATE '2026-03-01'",
    "SELECT max(upper(term) - lower(term)) FROM contracts",
    "UPDATE contracts SET fee = 11 WHERE term && '[2026-03-01,2026-04-01)'",
]

assert not lab.differences(TABLES.format(0), STATEMENTS), "the control fails"
lab.verdict(lab.differences(TABLES.format(1), STATEMENTS) > 0, "a NULL among ranges crashes the statement")
