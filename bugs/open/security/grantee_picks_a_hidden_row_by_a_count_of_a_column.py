"""Under ALL, a grantee reads any one salary by deleting or filtering rows, if the key is count(id), a count with FILTER or a row's number. count(*) is refused.

Promise: P183, P72. docs/access.md: nobody can choose the key by which a table joins one that she may not read, and "a count is a key made of the rows that it counts".
Cause: crates/capture/src/exposure/keys.rs gives a count its `deciding_rows_of` only if its argument has no origins, and a row's number never.
The same before 20333eeb, which mended only the bare count(*).
Control: count(*) gets 42501.
"""

import lab

QUERIES = [
    "SELECT sum(pay) FROM salaries WHERE id = (SELECT count(*) FROM team WHERE active)",
    "SELECT sum(pay) FROM salaries WHERE id = (SELECT count(id) FROM team WHERE active)",
    "SELECT sum(pay) FROM salaries WHERE id = (SELECT count(DISTINCT id) FROM team WHERE active)",
    "SELECT sum(pay) FROM salaries WHERE id = (SELECT count(*) FILTER (WHERE active) FROM team)",
    "SELECT sum(pay) FROM salaries s JOIN (SELECT id, row_number() OVER (ORDER BY id) n FROM team WHERE active) t ON n = s.id WHERE t.id = 104",
]
CHANGES = ["DELETE FROM team WHERE id = 101", "UPDATE team SET active = false WHERE id = 101"]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(
        admin := cluster.connect(),
        """CREATE TABLE salaries (id integer, pay integer); INSERT INTO salaries VALUES (1, 10), (2, 20), (3, 987654), (4, 40);
        CREATE TABLE team AS SELECT id, true AS active FROM generate_series(101, 104) id;
        CREATE USER ann PASSWORD 'a long phrase'; GRANT SELECT ON team TO ann""",
    )
    ann = cluster.connect(user="ann", password="a long phrase")

    def tells(place):
        lab.must(admin, f"CREATE CAPTURE c{place} AS {QUERIES[place]} ALLOW (ALL)")
        lab.must(admin, f"GRANT SELECT ON c{place} TO ann")
        assert lab.must(ann, f"TABLE c{place}") == [(40,)]
        got = [lab.run(ann, f"WHAT IF ({change}) TABLE c{place}") for change in CHANGES]
        print(f"{QUERIES[place]}\n  {[str(it)[:30] for it in got]}")
        assert all(it == [(987654,)] or str(it).startswith("ERROR 42501") for it in got)
        return [(987654,)] in got

    assert not tells(0), "the control fails"
    shows = any([tells(place) for place in range(1, len(QUERIES))])
lab.verdict(shows, "a grantee chooses which hidden row she reads")
