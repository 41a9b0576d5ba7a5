"""A view of what_if() or answer() still shows the cost as the revenue once its capture is replaced.

Promise: docs/sql.md: a view with a `*` or a list over `what_if` gets 55000 once the capture's columns have moved.
This is view_of_what_if_swaps_columns_when_its_capture_is_replaced, which is said to be mended.
Cause: language/src/parse/tokens.rs, `captures_taken_by_place`, sees only `what_if('…'` in plain quotes, and a list
only behind the first closing parenthesis. It misses answer(), $$ and E strings, and a list on a join's alias.
"""
import lab

VIEWS = ["(a, b) AS SELECT * FROM what_if('s', '')",
         "(a, b) AS SELECT * FROM answer('TABLE s')",
         "(a, b) AS SELECT * FROM what_if($$s$$, '')",
         "(a, b) AS SELECT * FROM what_if(E's', '')",
         "AS SELECT a FROM what_if('s', ('')) w (a, b)",
         "AS SELECT a FROM (what_if('s', '') w CROSS JOIN (SELECT 1) o) j (a, b)"]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE l AS SELECT 100 AS revenue, 7 AS cost")
    lab.must(db, "CREATE CAPTURE s AS SELECT sum(revenue) AS revenue, sum(cost) AS cost FROM l")
    for number, view in enumerate(VIEWS):
        lab.must(db, f"CREATE VIEW v{number} {view}")
        assert lab.must(db, f"SELECT a FROM v{number}") == [(100,)]
    lab.must(db, "CREATE OR REPLACE CAPTURE s AS SELECT sum(cost) AS cost, sum(revenue) AS revenue FROM l")
    got = [lab.run(db, f"SELECT a FROM v{number}") for number in range(len(VIEWS))]
    for view, outcome in zip(VIEWS, got, strict=True):
        print(f"{view}\n  {outcome}")
    assert got[0] != [(7,)], "the control, in plain quotes, fails"
    lab.verdict([(7,)] in got, f"{got.count([(7,)])} views give the cost for the revenue")
