"""Under grouping sets, a subquery that is a key and is written in two spellings has other subtotals than in PostgreSQL.

Promise (README): PostgreSQL's answers.

Cause: crates/language/src/bind/group.rs tells subqueries apart by their text, and PostgreSQL as they are parsed and planned.
"""
from lab import differences, verdict

KEY, QUALIFIED = "(SELECT max(k) FROM t)", "(SELECT max(t.k) FROM t)"
count = differences("CREATE TABLE t (k integer); INSERT INTO t VALUES (1)", [
    f"SELECT {QUALIFIED}, count(*) FROM t GROUP BY ROLLUP ({KEY}) ORDER BY 1",
    f"SELECT {KEY}, count(*) FROM t GROUP BY GROUPING SETS ((1, k), ({QUALIFIED})) ORDER BY 1",
    f"SELECT {KEY} FROM t GROUP BY GROUPING SETS (({KEY}, k), ((SELECT max(x.k) FROM t x))) ORDER BY 1",
    f"SELECT {KEY}, grouping({KEY}) FROM t GROUP BY ROLLUP (1) ORDER BY 1"])
verdict(count > 0, "a subquery in two spellings has other subtotals")
