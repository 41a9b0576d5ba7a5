"""RETURNING gets 0A000 beside row_number(), DISTINCT ON or an ordered string_agg, if their table merely has a column of plain numeric.

Promise: 115. Exception 44 names only subqueries that sum floats. The first statement is the usual way to delete duplicates.
Cause: as in the first script. `is_steady` (algebra/src/stage/copies.rs) takes any column of a type with synonyms under such a window for unsteady,
also one that nothing reads, and `change` in session/src/change.rs then refuses.
"""

import lab

TABLES = """DROP TABLE IF EXISTS calls, plans; CREATE TABLE calls (id integer, plan integer, kind text, charge {});
INSERT INTO calls VALUES (1, 1, 'voice', 2), (2, 1, 'data', 3), (3, 2, 'text', 4); CREATE TABLE plans (plan integer, kinds text); INSERT INTO plans VALUES (1), (2)"""
STATEMENTS = [
    "DELETE FROM calls WHERE id IN (SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY plan ORDER BY id) FROM calls) c WHERE row_number > 1) RETURNING id",
    "UPDATE plans SET kinds = c.kind FROM (SELECT DISTINCT ON (plan) * FROM calls ORDER BY plan, id) c WHERE c.plan = plans.plan RETURNING kinds",
    "UPDATE plans SET kinds = (SELECT string_agg(kind, ',' ORDER BY kind) FROM calls WHERE calls.plan = plans.plan) RETURNING kinds",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()

    def differences(charge):
        lab.must(db, TABLES.format(charge)), lab.must(oracle, TABLES.format(charge))
        outcomes = [(text, lab.rerun(db, "SELECT 1", text), lab.rerun(oracle, "SELECT 1", text)) for text in STATEMENTS]
        for text, got, right in outcomes:
            print(f"{charge}: {text[:60]}\n  we give {got}\n  right   {right}")
        return sum(not lab.same(got, right) for _, got, right in outcomes)

    assert not differences("numeric(8,2)"), "the control fails"
    shows = differences("numeric")
lab.verdict(shows, "RETURNING is refused where no float is summed")
