"""relaxed_sql reads today's clock if now() or current_date is inside a function. So once time has passed, it does not give the row that it explains.

Promise: 44. A capture's now() is frozen (E14), and relaxed_sql has it as a literal where the query names it.
What happens: a trial that was running at the capture has ended. WHY NOT says that dropping `paid` brings its row, and that SQL gives none, here as on PostgreSQL.
Cause: the Editor writes the literal into the carried definition. with_plain_calls in capture/src/why_not/written.rs then drops that definition,
since today's equals the captured one.
Control: the function's words in the place of the call.
"""

import time

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql, "CREATE FUNCTION is_running(ends timestamptz) RETURNS boolean LANGUAGE sql STABLE RETURN ends > now()"
    )
    lab.must(sql, "CREATE TABLE trials AS SELECT 1 AS id, now() + interval '5 seconds' AS ends, false AS paid")
    for name, test in ("written", "ends > now()"), ("called", "is_running(ends)"):
        lab.must(sql, f"CREATE CAPTURE {name} AS SELECT id FROM trials WHERE {test} AND paid ALLOW (WHY NOT)")
    time.sleep(5.5)

    def holds(name):
        [(verdict, operators, relaxed, *_)] = lab.must(sql, f"WHY NOT {name} WHERE id = 1")
        assert (verdict, operators) == ("explained", ["paid"]), "the capture was made too late"
        given = lab.run(sql, relaxed)
        print(f"{relaxed}\n  gives {given}")
        return given == [(1,)]

    assert holds("written"), "the control fails"
    shows = not holds("called")
lab.verdict(shows, "relaxed_sql lacks the row that it explains")
