"""A capture still fails on a row that its WITH query leaves out, under ALLOW (ALL).

Promise: 11. journal/bugs/captured_query_used_twice_lacks_a_fence.md says mended, but for sources(), trace() and a
scenario that brings the first such row.
What happens: the query of capture_that_needs_a_fence.slt is captured without complaint under ALLOW (ALL). Then a plain
`TABLE c` gets 22P02. With ALLOW (DELETE FROM good) it is answered.
Cause: `build` (capture/src/build/mod.rs) adds the fences only if the making fails. Here the cast is left until the
capture is asked, so the making succeeds.
"""
import lab

TABLES = """CREATE TABLE codes (id int, code text); INSERT INTO codes VALUES (1, '5'), (2, 'x'), (3, '7');
CREATE TABLE good (id int); INSERT INTO good VALUES (1), (3), (4), (5)"""
QUERY = """WITH clean AS (SELECT * FROM codes JOIN good USING (id)), high AS (SELECT id FROM clean WHERE code::int > 5)
SELECT sum(id) FROM high JOIN clean USING (id)"""


def differs(allowed):
    lab.must(ours, f"CREATE OR REPLACE CAPTURE c AS {QUERY} ALLOW ({allowed})")
    print(allowed, got := lab.run(ours, "TABLE c"))
    return got != lab.must(oracle, QUERY)


with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(ours := cluster.connect(), TABLES), lab.must(oracle, TABLES)
    assert not differs("DELETE FROM good"), "the control fails"
    shows = differs("ALL")
lab.verdict(shows, "a capture is made, and cannot be read")
