"""A declared scenario of 10% more traffic takes seconds: over ten times as long as really inserting the rows and running the query.

Promise: P47. A declared scenario is answered in under two seconds. docs/sql.md lets a statement take four million rows from tables.
What happens: INSERT INTO calls SELECT … of 200,000 rows takes 3 to 5 s on three nodes, each time. BEGIN, the same INSERT, the query and ROLLBACK take 0.2 to 0.35 s.
It takes 1.7 s with no constraint, and a CHECK and a key each add about 0.6 s. 500,000 rows get 53200 on nodes of 2.5 GB.
Cause: the subquery's rows are fetched to one node and written into the plan as constants (crates/edits/src/inline.rs, `Edit::Insert { rows }`). That plan is bound,
optimised and sent to every node for the answer, and again for each check. EXPLAIN ANALYZE: 1.8 s "to bind, check and plan", and 600,000 rows changed for 200,000.
"""

import lab

TABLES = """CREATE TABLE rates (zone integer PRIMARY KEY, rate numeric(8,4)) DISTRIBUTED REPLICATED;
CREATE TABLE lines (id bigint PRIMARY KEY, segment integer);
CREATE TABLE calls (id bigint PRIMARY KEY, line bigint NOT NULL REFERENCES lines, started_at timestamp, zone integer REFERENCES rates,
  seconds integer CHECK (seconds >= 0), discount numeric(4,3), status text) DISTRIBUTED BY (line);
INSERT INTO rates SELECT z, z * 0.01 FROM generate_series(0, 7) z; INSERT INTO lines SELECT i, i % 5 FROM generate_series(0, 29999) i;
INSERT INTO calls SELECT i, i % 29989, TIMESTAMP '2026-01-01' + i * INTERVAL '4 seconds', i % 7, i % 601, i % 3 * 0.1, 'rated' FROM generate_series(1, 2000000) i"""
QUERY = """SELECT segment, sum(seconds * rate * (1 - discount)) AS revenue
FROM calls JOIN lines ON lines.id = line JOIN rates USING (zone) WHERE status = 'rated' GROUP BY 1"""

with lab.Cluster(n=3, flags=["--memory-mib", "2048"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(sql, f"CREATE CAPTURE revenue AS {QUERY} ALLOW (ALL)")

    def is_slow(statement):
        real = [lab.timed(lab.rerun, sql, statement, QUERY) for _ in range(3)]
        asked = [lab.timed(lab.must, sql, f"WHAT IF ({statement}) TABLE revenue") for _ in range(3)]
        assert lab.same(asked[0][0], real[0][0]), (asked[0], real[0])
        ours, doing = min(s for _, s in asked), min(s for _, s in real)
        print(f"{statement}\n  the scenario {ours} s; doing it, and the query {doing} s")
        return ours > 2 * doing

    assert not is_slow("UPDATE calls SET seconds = seconds * 2 WHERE id % 10 = 0"), "the control fails"
    shows = is_slow(
        "INSERT INTO calls SELECT -id, line, started_at, zone, seconds, discount, status FROM calls WHERE id % 10 = 0"
    )
lab.verdict(
    shows, "a scenario that adds 10% of the calls takes over twice as long as adding them and running the query"
)
