"""A grantee reads any one salary, if the capture pairs rows by an order (nearest, or as of), by a rank made of count(*), or by a test above an aggregate or a union.

Promise: P183, P72. Under ALL, no asker can choose a key that joins a table which she may not read.
Cause: crates/capture/src/exposure/keys.rs. Keys of sorts and of windows' orders link nothing. An aggregate's count(*) has no origins.
`link_all` pairs only different parts, so a test of one column that is made of two tables links nothing.
Control: a join with `=`.
"""

import lab

QUERIES = [
    "SELECT sum(pay) FROM team t, salaries s WHERE t.id = s.id",
    "SELECT sum(before) FROM (SELECT k, lag(pay) OVER (ORDER BY id, k) AS before FROM (SELECT id, pay, 0 k FROM salaries UNION ALL SELECT id, NULL, 1 FROM team) u) x WHERE k = 1",
    "SELECT sum(pay) FROM team t JOIN (SELECT s.pay, count(*) n FROM salaries s JOIN salaries u ON u.id <= s.id GROUP BY s.id, s.pay) r ON r.n = t.id",
    "SELECT sum(pay) FROM team t, LATERAL (SELECT pay FROM salaries s ORDER BY (t.id - s.id) * (t.id - s.id) LIMIT 1) x",
    "SELECT sum(pay) FROM (SELECT pay FROM team t, salaries s GROUP BY s.id, pay HAVING min((t.id - s.id) * (t.id - s.id)) = 0) x",
    "SELECT sum(pay) FROM (SELECT pay, t.id - s.id d FROM team t, salaries s UNION ALL SELECT 0, 1) x WHERE d = 0",
    "SELECT sum(pay * ((t.id - s.id + 1000) / 1000) * ((s.id - t.id + 1000) / 1000)) FROM team t, salaries s",
]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(
        admin := cluster.connect(),
        """CREATE TABLE salaries (id integer, pay integer); INSERT INTO salaries VALUES (1, 10), (2, 20), (3, 987654), (4, 40);
        CREATE TABLE team (id integer); INSERT INTO team VALUES (1), (2); CREATE USER ann PASSWORD 'a long phrase'; GRANT SELECT ON team TO ann""",
    )
    ann = cluster.connect(user="ann", password="a long phrase")

    def tells(place):
        lab.must(admin, f"CREATE CAPTURE c{place} AS {QUERIES[place]} ALLOW (ALL)")
        lab.must(admin, f"GRANT SELECT ON c{place} TO ann")
        assert lab.must(ann, f"TABLE c{place}") != [(987654,)]
        got = lab.run(ann, f"WHAT IF (DELETE FROM team; INSERT INTO team VALUES (3)) TABLE c{place}")
        print(f"{QUERIES[place]}\n  {str(got)[:70]}")
        assert got == [(987654,)] or str(got).startswith("ERROR 42501")
        return got == [(987654,)]

    assert not tells(0), "the control fails"
    shows = any([tells(place) for place in range(1, len(QUERIES))])
lab.verdict(shows, "a grantee chooses which hidden row she reads")
