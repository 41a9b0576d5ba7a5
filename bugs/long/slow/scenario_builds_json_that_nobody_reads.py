"""If a capture of invoices has their lines as JSON, the sum of its totals under a price cut takes 14 to 20 times its rerun.

Promise: P47 and P100. A scenario costs what it changes. The README says of wide classes "little quicker than a rerun"; this one is UPDATE rates SET rate.
What happens: 1 to 2 s each time, for a rerun of 0.1 s. The SELECT reads only `total`. Without the JSON column the scenario takes 0.002 s.
Cause: a circuit (crates/circuit) computes every column of the capture, read or not. EXPLAIN ANALYZE has 1.6 s in the part that runs
jsonb_build_object for 225,000 rows, on one node. A rerun drops the unread column, and spreads the rest.
"""

import lab

TABLES = """CREATE TABLE rates (zone integer, rate numeric(8,4)) DISTRIBUTED REPLICATED; INSERT INTO rates SELECT z, (z + 1) * 0.013 FROM generate_series(0, 7) z;
CREATE TABLE calls (line bigint, zone integer, seconds integer); INSERT INTO calls SELECT i % 29989, i % 8, i % 601 FROM generate_series(1, 2000000) i"""
INVOICES = """SELECT line, sum(amount) AS total {}
FROM (SELECT line, zone, round(sum(seconds * rate), 2) AS amount FROM calls JOIN rates USING (zone) GROUP BY 1, 2) items GROUP BY 1"""
CUT = "WHAT IF (UPDATE rates SET rate = rate * 0.9) SELECT sum(total) FROM"

with lab.Cluster(n=3, flags=["--memory-mib", "2048"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(sql, "SET level_cache = wait")

    def is_slow(column):
        query = INVOICES.format(column)
        lab.must(sql, f"CREATE OR REPLACE CAPTURE invoices AS {query} ALLOW (UPDATE rates SET rate)")
        reruns = [lab.timed(lab.must, sql, f"{CUT} ({query}) invoices") for _ in range(5)]
        asked = [lab.timed(lab.must, sql, f"{CUT} invoices") for _ in range(5)]
        assert asked[0][0] == reruns[0][0]
        ours, rerun = min(s for _, s in asked), min(s for _, s in reruns)
        print(f"{column or 'no JSON'}\n  the scenario {ours} s, its rerun {rerun} s")
        return ours > 3 * rerun

    assert not is_slow(""), "the control fails"
    shows = is_slow(", jsonb_agg(jsonb_build_object('zone', zone, 'amount', amount) ORDER BY zone) AS items")
lab.verdict(shows, "a column that is not read makes a scenario over three times slower than its rerun")
