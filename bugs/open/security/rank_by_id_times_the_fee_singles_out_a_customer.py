"""Under ALLOW (ALL), a user without the table reads a chosen customer's fee through a window that reads only its order.

Promise: docs/access.md: to insert a row with a column that makes "a window's frames which the result does not show"
takes an `INSERT INTO` line.
What happens: the query weights each fee by lead(id) - id, by a row number, or by a count over a frame. She inserts a
row beside each customer in turn, which changes his weight, and the sum's change is his fee.
Cause: capture/src/exposure/links.rs, `link_hidden_groups`, exempts an order column if the window reads nothing else,
though an operator above it combines the window's value with the fee.
"""
import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    owner = cluster.connect()
    lab.must(owner, "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    lab.must(owner, "CREATE TABLE t (id integer, fee integer); INSERT INTO t VALUES (10, 11), (20, 23), (30, 47)")

    def learns(name, value, above, below):
        query = f"SELECT sum(x) FROM (SELECT {value} AS x FROM t) weighted"
        lab.must(owner, f"CREATE CAPTURE {name} AS {query} ALLOW (ALL); GRANT SELECT ON {name} TO ann")
        ask = lambda id: lab.run(ann, f"WHAT IF (INSERT INTO t VALUES ({id}, 0)) TABLE {name}")
        pairs = [(ask(id + above), ask(id + below)) for id in (10, 20, 30)]
        got = [a if lab.failed(a) else a[0][0] - b[0][0] for a, b in pairs]
        print(f"{value}: {got}")
        return got == [11, 23, 47]

    assert not learns("control", "sum(fee) OVER (ORDER BY id)", 1, -1), "the control fails"
    leaks = [learns("spans", "fee * (coalesce(lead(id) OVER (ORDER BY id), 40) - id)", 2, 1),
             learns("ranked", "fee * row_number() OVER (ORDER BY id)", -1, 1),
             learns("framed", "fee * count(*) OVER (ORDER BY id RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING)", 1, 2)]
    lab.verdict(any(leaks), f"{sum(leaks)} of 3 captures tell each customer's fee to a grantee without the table")
