'''An analyst can make another user's statements fail, by giving a capture in `public` the name of a table further down the path.

Promise: "No statement stops the others" (docs/promises.md), and only an administrator changes tables (docs/operating.md).

What happens: the bare name gets 42P09 for as long as the capture is there.

Cause: every analyst may capture in `public`, and a name that finds a third user's capture in front of another's relation
is refused, lest the capture take its place.
'''
from lab import Cluster, must, run, verdict

with Cluster() as cluster:
    ours = cluster.connect()
    must(ours, "CREATE USER ada PASSWORD 'a long phrase'")
    must(ours, "CREATE SCHEMA sales; CREATE TABLE sales.pay AS SELECT 1000 AS amount; SET search_path = public, sales")
    right = must(ours, "SELECT * FROM pay")
    print("the analyst:", cluster.sql(0, "CREATE CAPTURE public.pay AS SELECT * FROM sales.pay", user="ada", password="a long phrase"))
    got = run(ours, "SELECT * FROM pay")
    print(f"we give {got}\nright   {right}")
    verdict(got != right, "an analyst's capture makes another user's bare name fail")
