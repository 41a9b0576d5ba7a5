"""A view that takes what_if()'s columns by name gets 55000 once its capture's columns move. It answered before.

Promise: docs/sql.md refuses only a view "with a `*` or such a list over `what_if`". The fix's page says "Cost. None".
What happens: a view's own list of names, a `WHERE (`, or a star over anything else is enough.
Cause: language/src/parse/tokens.rs, `captures_taken_by_place`, counts any star in the text, also the one that
`create_view` wraps around a view with a list (no `View::as_written` here). It takes `WHERE (` for an alias's list.
"""
import lab

VIEWS = ["AS SELECT revenue AS a FROM what_if('s', '')",
         "(a) AS SELECT revenue FROM what_if('s', '')",
         "AS SELECT revenue AS a FROM what_if('s', '') WHERE (cost > 0 OR revenue > 0)",
         "AS WITH final AS (SELECT revenue AS a FROM what_if('s', '')) SELECT * FROM final"]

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
    assert got[0] == [(100,)], "the control, the plainest view, fails"
    lab.verdict(any(it != [(100,)] for it in got), "views that go by name are refused")
