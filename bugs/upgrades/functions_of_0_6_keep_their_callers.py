"""What 0.6 stored over overloads answers as it did, and is neither dropped nor turned by a statement on another overload.

0.6 recorded neither which overload a call means, nor whether a parameter is a varchar.
"""
import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.6")
BEFORE = [
    "CREATE TABLE t (n integer, name text); INSERT INTO t VALUES (1, 'a')",
    "CREATE FUNCTION dbl(x integer) RETURNS integer RETURN x * 2; CREATE FUNCTION dbl(x text) RETURNS text RETURN x || x",
    "CREATE VIEW doubled AS SELECT dbl(n) FROM t; CREATE VIEW twice AS SELECT dbl(name) FROM t",
    "CREATE FUNCTION quadrupled(x integer) RETURNS integer RETURN dbl(dbl(x))",
    "CREATE FUNCTION fee(x numeric) RETURNS integer RETURN 1; CREATE FUNCTION fee(x integer, y integer) RETURNS integer RETURN 2",
    "CREATE VIEW fees AS SELECT fee(1) AS one, fee(1, 1) AS two",
    "CREATE FUNCTION ov(x date) RETURNS text RETURN 'date'; CREATE FUNCTION ov(x float8) RETURNS text RETURN 'float'",
    "CREATE VIEW guessed AS SELECT ov('20260101')",
    "CREATE CAPTURE kept AS SELECT sum(dbl(n)) FROM t",
    "CREATE CAPTURE guessing AS SELECT ov('20260101') FROM t",
    "CREATE FUNCTION label(x varchar) RETURNS text RETURN 'old'",
    "CREATE SCENARIO labelled AS (UPDATE t SET name = label(name))",
]
AFTER = [
    # The text of the first is ambiguous today, so no refresh would give it again.
    ("SELECT name, stale FROM whatif.captures ORDER BY 1", [("guessing", True), ("kept", False)]),
    ("TABLE guessing", [("float",)]),
    ("TABLE guessed", [("float",)]),
    ("DROP FUNCTION dbl(text) CASCADE", "DROP FUNCTION"),
    ("SELECT *, quadrupled(1) FROM doubled", [(2, 4)]),
    ("SELECT count(*) FROM pg_views WHERE viewname = 'twice'", [(0,)]),
    ("CREATE OR REPLACE FUNCTION fee(x integer, y integer DEFAULT 0) RETURNS integer RETURN 2", "CREATE FUNCTION"),
    ("TABLE fees", [(1, 2)]),
    ("CREATE OR REPLACE FUNCTION label(x varchar) RETURNS text RETURN 'new'", "CREATE FUNCTION"),
    ("SELECT count(*) FROM pg_proc WHERE proname = 'label'", [(1,)]),
    ("WHAT IF (SCENARIO labelled) SELECT name FROM t", [("new",)]),
]

cluster = lab.Cluster(flags=["--memory-mib", "512"])
cluster.program[0] = EARLIER
with cluster:
    with cluster.connect() as sql:
        for statement in BEFORE: lab.must(sql, statement)
    cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
    assert cluster.wait(0)
    sql = cluster.connect()
    wrong = [(statement, got, right) for statement, right in AFTER if (got := lab.run(sql, statement)) != right]
    print(*wrong, sep="\n")
lab.verdict(bool(wrong), "a text of 0.6 loses its function")
