"""array_agg over a sorted subquery takes the order of another aggregate in the same SELECT that has a DISTINCT or an ORDER BY.

Promise: 12, 122 and 129. PostgreSQL 15 sorts such an aggregate's values by themselves, and feeds the others in the subquery's order.
What happens: the items in the order of their places are {zone,audit,mail}. Beside array_agg(DISTINCT kind) they are {mail,zone,audit}.
Cause: windows_over in language/src/build/window.rs. Gathering aggregates are made windows, and get the rule that PostgreSQL "sorts once for windows of
which one has the other's keys and more". sorts_by_itself exempts percentiles, but not a gathering aggregate with an order of its own.
Control: the same aggregate by itself.
"""

import lab

TABLES = """CREATE TABLE lines (invoice integer, place integer, item text, kind text, net numeric);
INSERT INTO lines VALUES (1, 1, 'zone', 'k2', 5), (1, 2, 'audit', 'k3', 9), (1, 3, 'mail', 'k1', 1)"""
ROWS = "FROM (SELECT * FROM lines ORDER BY place) s"

assert not lab.differences(TABLES, [f"SELECT array_agg(item)::text {ROWS}"]), "the control fails"
count = lab.differences(
    TABLES,
    [
        f"SELECT array_agg(item)::text, array_agg(DISTINCT kind)::text {ROWS}",
        f"SELECT string_agg(item, ',' ORDER BY net), string_agg(item, ',') {ROWS}",
    ],
)
lab.verdict(count > 0, "an aggregate without an order takes that of its neighbour")
