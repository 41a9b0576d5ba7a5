"""After RENAME COLUMN, `to_jsonb(t)` in a typed scenario has the old key, unless the new name happens to be elsewhere in the statement.

Promise: P11, P24. What you type has the names of today, and a mismatch is an error (docs/sql.md).
What happens: the scenario sets NULL on the capture, and 30 on the table or with `WHERE salary > 0`.
Cause: `columns_written` (crates/capture/src/ask/naming.rs) gives a captured column its present name only if that word is in the text.
"""

import lab

STATEMENT = "UPDATE staff SET bonus = (to_jsonb(staff) ->> 'salary')::integer"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE staff (pay integer, bonus integer); INSERT INTO staff VALUES (10, 0), (20, 0)")
    lab.must(sql, "CREATE CAPTURE bonuses AS SELECT sum(bonus) AS total FROM staff ALLOW (ALL)")
    lab.must(sql, "ALTER TABLE staff RENAME pay TO salary")
    assert lab.run(sql, f"WHAT IF ({STATEMENT}) SELECT sum(bonus) FROM staff") == [(30,)], "the control fails"
    assert lab.run(sql, f"WHAT IF ({STATEMENT} WHERE salary > 0) TABLE bonuses") == [(30,)], "the control fails"
    got = lab.run(sql, f"WHAT IF ({STATEMENT}) TABLE bonuses")
    print(f"we give {got}\nright   [(30,)]")
lab.verdict(
    got != [(30,)] and not str(got).startswith(("ERROR 42702", "ERROR 42703")), "a typed whole row has a former name"
)
