"""Asked why no line spends over 1,000, WHY NOT gives no reply for over a minute. The query takes 0.05 s, and has fifteen operators.

Promise: P55. No statement on a healthy node goes 60 s without a reply. E24 admits only "over half a minute".
What happens: no row can be that large. The search has 2^15 sets to try, and gives no notice of progress. A like question was stopped unanswered after 150 s.
With 27 operators the same question took 113 s, where docs/sql.md says that the search "stops after some seconds' work", and gave 53400.
Cause: crates/capture/src/why_not/search.rs, `run`: up to EXHAUSTIVE_OPERATORS there is no limit at all, and past it the limit is in terms, not in time.
Nothing uses that a sum of positive values only grows as filters are relaxed, which would settle this in one trial.
"""

import lab

TABLES = """CREATE TABLE rates (plan integer, zone integer, rate numeric(8,4)) DISTRIBUTED REPLICATED;
INSERT INTO rates SELECT p, z, 0.02 * z + 0.001 * p FROM generate_series(0, 39) p, generate_series(0, 7) z WHERE (p, z) <> (17, 7);
CREATE TABLE lines AS SELECT i AS id, i % 40 AS plan, i % 41 > 0 AS active, i % 7 AS segment, i % 3 AS channel, i % 11 AS age, i % 13 AS region FROM generate_series(0, 29999) i;
CREATE TABLE calls AS SELECT i % 29989 AS line, i % 8 AS zone, i % 601 AS seconds, i % 90 AS day, i % 33 > 0 AS rated, i % 50 = 0 AS promoted, i % 17 AS cell, i % 19 AS hour
FROM generate_series(1, 2000000) i"""
QUERY = """SELECT l.id, sum(c.seconds * r.rate / 60) AS spend FROM lines l JOIN calls c ON c.line = l.id JOIN rates r ON r.plan = l.plan AND r.zone = c.zone
WHERE l.active AND l.segment <> 4 AND l.channel < 2 AND l.age > 2 AND l.region <> 5
  AND c.rated AND c.seconds > 60 AND c.day >= 31 AND c.zone > 2 AND NOT c.promoted AND c.cell > 4 AND c.hour > 7
GROUP BY 1 HAVING count(*) >= 5"""

with lab.Cluster(n=3, flags=["--memory-mib", "2048"]) as cluster:
    sql = cluster.connect()
    (
        lab.must(sql, TABLES),
        lab.must(sql, f"CREATE CAPTURE targets AS {QUERY} ALLOW (WHY NOT)"),
        lab.must(sql, "SET statement_timeout = '60s'"),
    )
    print("the query:", lab.timed(lab.must, sql, f"SELECT count(*) FROM ({QUERY}) q"))
    control, seconds = lab.timed(lab.must, sql, "WHY NOT targets WHERE id = 41")
    print("about a key:", control[0][:2], seconds)
    assert control[0][0] == "explained" and seconds < 10, "the control fails"
    got, seconds = lab.timed(lab.run, sql, "WHY NOT targets WHERE spend > 1000")
    print("about a sum:", got, seconds)
lab.verdict(lab.failed(got) or got[0][0] != "no_source", "WHY NOT about a sum has no verdict within a minute")
