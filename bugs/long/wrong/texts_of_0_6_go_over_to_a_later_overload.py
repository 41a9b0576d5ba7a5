"""After the upgrade, scenarios and defaults of 0.6 still change their function, and a body in a string gets 42725.

1. label(varchar) is replaced by itself, and label(text) is made: the scenario calls label(text). So does one made after the upgrade.
2. A body in a string that calls label(name) then gets 42725. PostgreSQL answers.
3. fee(integer, integer) gains a default: the scenario's fee(n) goes over to it, 200 for 101. So in 0.6.
4. The default of a function with a body in a string takes a later overload. So in 0.6.
Promise: P137, and docs/sql.md: "What is stored keeps that choice. No later overload changes it."
Cause: 1. `function_known_as` (tables/src/functions.rs) finds the recorded "label(text)" before the heir. 2. `Definition::fit` (language/src/bind/inline.rs) knows no varchar.
3, 4. `function::create` (session/src/function.rs) settles only `views_over`, which has neither scenarios nor such functions.
Control: all is made by the new program.
"""

import os
import signal
import sys
import lab

EARLIER = os.environ.get("EARLIER") or sys.exit("not run: EARLIER must name the program of version 0.6")
BEFORE = [
    "CREATE TABLE t AS SELECT 'a'::varchar(9) AS name, 1 AS n; CREATE FUNCTION label(x varchar) RETURNS text RETURN 'varchar'",
    "CREATE SCENARIO labelled AS (UPDATE t SET name = label(name))",
    "CREATE FUNCTION first_label() RETURNS text LANGUAGE sql AS 'SELECT label(name) FROM t'",
    "CREATE FUNCTION fee(x numeric) RETURNS integer RETURN 1; CREATE FUNCTION fee(x integer, y integer) RETURNS integer RETURN 100",
    "CREATE SCENARIO raised AS (UPDATE t SET n = fee(n) + fee(n, n))",
    "CREATE FUNCTION base(x numeric) RETURNS integer RETURN 1; CREATE FUNCTION given(n integer DEFAULT base(1)) RETURNS integer LANGUAGE sql AS 'SELECT n'",
]
AFTER = [
    "CREATE OR REPLACE FUNCTION label(x varchar) RETURNS text RETURN 'varchar'; CREATE FUNCTION label(x text) RETURNS text RETURN 'text'",
    "CREATE OR REPLACE FUNCTION fee(x integer, y integer DEFAULT 0) RETURNS integer RETURN 100",
    "CREATE FUNCTION base(x integer) RETURNS integer RETURN 2",
]
QUESTIONS = [
    "WHAT IF (SCENARIO labelled) SELECT name FROM t",
    "SELECT first_label()",
    "WHAT IF (SCENARIO raised) SELECT n FROM t",
    "SELECT given()",
]
RIGHT = [[("varchar",)], [("varchar",)], [(101,)], [(1,)]]


def answers(first):
    cluster = lab.Cluster(flags=["--memory-mib", "512"])
    cluster.program[0] = first
    with cluster:
        with cluster.connect() as sql:
            for statement in BEFORE:
                lab.must(sql, statement)
        cluster.kill(0, sig=signal.SIGTERM), cluster.program.clear(), cluster.start(0)
        assert cluster.wait(0)
        sql = cluster.connect()
        for statement in AFTER:
            lab.must(sql, statement)
        print(got := [lab.run(sql, question) for question in QUESTIONS])
        return got


assert answers(lab.WHATIF) == RIGHT, "the control fails"
lab.verdict(answers(EARLIER) != RIGHT, "a text of 0.6 changes its function")
