"""A question in a view's FROM follows the search path of whoever reads the view.

Promise (promises/list.md, P30): views are PostgreSQL's.
"""
from lab import *

with Cluster() as c:
    ours = c.connect()
    must(ours, "CREATE SCHEMA other; CREATE TABLE other.lines AS SELECT 1 AS revenue, 1 AS cost; CREATE TABLE lines AS SELECT 100 AS revenue, 60 AS cost")
    must(ours, "CREATE VIEW v AS SELECT * FROM (WHAT IF (UPDATE lines SET cost = 50) SELECT * FROM lines) q")
    before = must(ours, "TABLE v")
    after = must(ours, "SET search_path = other, public; TABLE v")
print(f"the view gave {before}, and then {after}")
verdict(before != after, "a view's rows depend on the search path")
