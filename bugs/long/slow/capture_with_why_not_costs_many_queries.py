"""A target list with a dozen filters costs over ten times its query to capture with WHY NOT and one price.

Promise: P48. A capture takes under ten times its query's time. (Akin to the open `costs_pass_their_bounds`, whose cases cost 12 to 19 times.)
What happens: 12 times on two quiet cores (9 with filters that drop fewer lines). A query of 27 operators cost 12 to 26 times on three busy nodes.
The query drops most lines before it joins. The capture keeps each call's own pattern of failed filters, about a term a call, in two levels.
Cause: crates/capture/src/build/why_not.rs builds the terms of the fully relaxed query at capture, whatever the query itself costs.
"""

import lab

TABLES = """CREATE TABLE rates (plan integer, zone integer, rate numeric(8,4)) DISTRIBUTED REPLICATED;
INSERT INTO rates SELECT p, z, 0.02 * z + 0.001 * p FROM generate_series(0, 39) p, generate_series(0, 7) z WHERE (p, z) <> (17, 7);
CREATE TABLE lines AS SELECT i AS id, i % 40 AS plan, i % 41 > 0 AS active, i % 7 AS segment, i % 3 AS channel, i % 11 AS age, i % 13 AS region FROM generate_series(0, 29999) i;
CREATE TABLE calls AS SELECT i % 29989 AS line, i % 8 AS zone, i % 601 AS seconds, i % 90 AS day, i % 33 > 0 AS rated, i % 50 = 0 AS promoted, i % 17 AS cell, i % 19 AS hour,
  jsonb_build_object('net', i % 5) AS attrs FROM generate_series(1, 3000000) i"""
QUERY = """SELECT l.id, sum(c.seconds * r.rate / 60) AS spend FROM lines l JOIN calls c ON c.line = l.id JOIN rates r ON r.plan = l.plan AND r.zone = c.zone
WHERE l.active AND l.segment <> 4 AND l.channel = 2 AND l.age > 7 AND l.region <> 5
  AND c.rated AND c.seconds > 60 AND c.day >= 31 AND c.zone > 2 AND NOT c.promoted AND c.cell > 4 AND c.hour > 7 AND c.attrs ->> 'net' <> '3'
GROUP BY 1 HAVING count(*) >= 5"""

with lab.Cluster(flags=["--memory-mib", "3072"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)

    def cost(allow):
        query = min(lab.timed(lab.must, sql, QUERY)[1] for _ in range(3))
        capture = min(
            lab.timed(lab.must, sql, f"CREATE OR REPLACE CAPTURE targets AS {QUERY} ALLOW ({allow})")[1]
            for _ in range(2)
        )
        print(f"{allow}: {capture} s, {capture / query:.1f} times the query's {query} s")
        return capture / query

    assert cost("UPDATE rates SET rate") < 10, "the control fails"
    shows = cost("UPDATE rates SET rate; WHY NOT") > 10
lab.verdict(shows, "a capture with WHY NOT costs over ten times its query")
