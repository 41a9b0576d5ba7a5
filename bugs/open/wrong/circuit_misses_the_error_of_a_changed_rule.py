"""A scenario that makes a join's condition divide by zero gets a figure from a circuit. A scan and PostgreSQL give 22012.

Promises: P11 and P13 (errors are PostgreSQL's), P17 and P101 (a circuit answers as a scan does).
What happens: each call takes the first rule that fits. The scenario adds two rules, of which the second has a unit of 0. The answer
  is the baseline's. With `circuits = off`, or if that rule alone is added, it is 22012. An UPDATE of two rules can do the same.
Cause: `Pass::matching` (crates/circuit/src/partners.rs) looks for the rows to compute again by one OR of the changed rules' conditions. That stops at the
  first that holds, so the failing one is never computed. `with_changed_partner` then unmarks those rows, since their winner comes earlier (`Rule::Outranked`).
"""

import lab

TABLES = """CREATE TABLE calls (id integer, seconds integer); INSERT INTO calls SELECT g, g % 600 FROM generate_series(1, 20000) g;
CREATE TABLE rules (priority integer, unit integer, least_units integer); INSERT INTO rules VALUES (1, 60, 0), (2, 30, 0), (3, 1, 5)"""
QUERY = """SELECT priority, count(*) FROM (SELECT DISTINCT ON (id) id, priority
  FROM calls JOIN rules ON seconds / unit >= least_units ORDER BY id, priority) won GROUP BY 1"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)
    lab.must(sql, f"CREATE CAPTURE routed AS {QUERY} ALLOW (ALL)"), lab.must(sql, "SET level_cache = wait")

    def agrees(statement, circuits="on"):
        lab.must(sql, f"SET circuits = {circuits}")
        got, right = lab.run(sql, f"WHAT IF ({statement}) TABLE routed"), lab.rerun(oracle, statement, QUERY)
        print(f"{statement}, with circuits {circuits}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    ADD = "INSERT INTO rules VALUES "
    assert (
        agrees(ADD + "(0, 60, 3), (5, 1, 0)")
        and agrees(ADD + "(5, 0, 0)")
        and agrees(ADD + "(4, 1, 0), (5, 0, 0)", "off")
    ), "the control fails"
    shows = not agrees(ADD + "(4, 1, 0), (5, 0, 0)")
lab.verdict(shows, "a circuit answers a scenario whose rerun fails")
