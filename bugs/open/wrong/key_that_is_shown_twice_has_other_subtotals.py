"""Under grouping sets, a subquery that is a key and is shown twice has other subtotals than in PostgreSQL. So have two spellings of a float's operand.

Promise (README): PostgreSQL's answers.

Cause: crates/language/src/bind/group.rs tells keys apart as they are bound, and PostgreSQL as they are parsed and planned.
"""
from lab import differences, verdict

KEY = "(SELECT max(k) FROM t)"
count = differences("CREATE TABLE t (k integer, d float8); INSERT INTO t VALUES (1, 1.5)", [
    f"SELECT {KEY}, {KEY}, count(*) FROM t GROUP BY ROLLUP (1) ORDER BY 1",
    f"SELECT {KEY}, grouping({KEY}) FROM t GROUP BY ROLLUP (1) ORDER BY 1",
    f"SELECT {KEY}, {KEY}, count(*) FROM t GROUP BY ROLLUP ({KEY}) ORDER BY 1",
    f"SELECT {KEY} FROM t GROUP BY GROUPING SETS (({KEY}, k), ((SELECT max(t.k) FROM t))) ORDER BY 1",
    "SELECT d + '2', d + '2'::numeric FROM t GROUP BY GROUPING SETS (d + '2', d + '2'::numeric) ORDER BY 1, 2"])
verdict(count > 0, "a key that is shown twice has other subtotals")
