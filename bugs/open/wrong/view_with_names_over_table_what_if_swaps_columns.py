"""A view with a list of names over `TABLE what_if(…)` swaps its columns when the capture is replaced.

Promise: a view gives the right columns or 55000, as it does when it is spelled `SELECT * FROM what_if(…)`.
What happens: it gives the cost for the revenue.
Cause: session/src/definition.rs, `create_view`, gives `called_in` only `View::as_written`, without the view's list of
names and its `*`. `captures_taken_by_place` does not take `TABLE` for a star, so nothing is recorded.
"""
import lab

CALL = "what_if('totals', 'UPDATE sales SET revenue = revenue * 2')"
CAPTURE = "CREATE OR REPLACE CAPTURE totals AS SELECT {} FROM sales ALLOW (ALL)"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE sales AS SELECT 100 AS revenue, 7 AS cost")
    lab.must(db, CAPTURE.format("sum(revenue) AS r, sum(cost) AS c"))
    lab.must(db, f"CREATE VIEW control (revenue, cost) AS SELECT * FROM {CALL}")
    lab.must(db, f"CREATE VIEW v (revenue, cost) AS TABLE {CALL}")
    assert lab.must(db, "TABLE v") == [(200, 7)]
    lab.must(db, CAPTURE.format("sum(cost) AS c, sum(revenue) AS r"))
    assert lab.run(db, "TABLE control") != [(7, 200)], "the control fails"
    got = lab.run(db, "SELECT revenue, cost FROM v")
    lab.verdict(got == [(7, 200)], f"revenue and cost are {got}")
