"""Prints where the time went, from the nodes' digests and usage and the driver's waits.

    python -m scale.where.table FOLDER WAITS.csv… [--from-s S] [--until-s S] [--by group]

FOLDER has a folder for each node, with `requests.csv.gz` and `usage.csv.gz`.
"""

import argparse
from pathlib import Path

import duckdb

# A last line may be cut short.
USAGE = """
CREATE TABLE usage AS SELECT parse_path(filename)[-2] AS node, * EXCLUDE filename
FROM read_csv($folder || '/*/usage.csv.gz', filename = true, ignore_errors = true);
"""
EVENTS = """
CREATE TABLE logged AS
SELECT parse_path(filename)[-2] AS node, statement, role, name, ms, ended_unix_s * 1e3 AS ended, ended - ms AS began
FROM read_csv($folder || '/*/requests.csv.gz', filename = true, types = {statement: 'text', name: 'text'})
"""
WAITS = """
CREATE TABLE waits AS
SELECT *, if(miss IS NULL, wait_ms, 'inf'::double) AS ms
FROM (SELECT *, due_unix_s - min(due_unix_s) OVER () AS at_s FROM read_csv($files, types = {miss: 'text'}))
WHERE at_s BETWEEN $first AND $last
"""
# Clocks differ. A request cannot begin before its statement nor end after it, and the quickest ways there and back are taken for equal.
PREPARE = """
CREATE TABLE clocks AS
WITH reference AS (FROM logged WHERE role = 'Coordinator' AND node = (SELECT arg_min(node, began) FROM logged WHERE role = 'Coordinator'))
SELECT e.node, (min(e.began - s.began) - min(s.ended - e.ended) FILTER (e.role <> 'Hedged' AND s.ms < 50)) / 2 AS ahead
FROM logged e JOIN reference s USING (statement) WHERE e.began < s.ended + 100 AND e.ended < s.ended + 100 GROUP BY 1;

CREATE TABLE events AS
SELECT logged.* REPLACE (began - coalesce(ahead, 0) AS began, ended - coalesce(ahead, 0) AS ended) FROM logged LEFT JOIN clocks USING (node);

CREATE TABLE kinds AS SELECT class AS name, {by} AS kind, min(due_unix_s) AS first_s, max(due_unix_s + wait_ms / 1e3) AS last_s FROM waits GROUP BY ALL;

CREATE TABLE holders AS
SELECT kind, statement, e.node, s.ms AS whole, count(*) AS requests, sum(e.ms) AS served,
       min(e.began) - s.began AS got, max(e.ended) - s.began AS done
FROM events s JOIN kinds USING (name) JOIN events e USING (statement)
WHERE e.role IN ('IfReady', 'Hedged', 'Anyhow') AND e.began < s.ended AND s.began BETWEEN first_s * 1e3 - 50 AND last_s * 1e3
GROUP BY kind, statement, e.node, s.ms, s.began;

CREATE TABLE statements AS
SELECT kind, statement, whole, count(*) AS holders, avg(requests) AS requests, median(got) AS got, median(served) AS served,
       quantile_cont(done, [0.5, 0.9, 1]) AS done, arg_max(node, done) AS last, arg_max(got, done) AS last_got, arg_max(served, done) AS last_served
FROM holders GROUP BY ALL;
"""
TABLES = {
    "Waits in ms. The phases are medians over the statements that asked holders, from the statement's start": """
SELECT kind, sent, missed, p50, p99_or_longest, holders, rounds, "half got it", "half done", "90% done", "last done", answered,
       "a holder took", "the last got it", "the last took"
FROM (SELECT {by} AS kind, count(*) AS sent, count(miss) AS missed, quantile_disc(ms, 0.5) AS p50,
             if(sent < 200, max(ms), quantile_disc(ms, 0.99)) AS p99_or_longest FROM waits GROUP BY 1)
LEFT JOIN (SELECT kind, median(holders) AS holders, median(requests) AS rounds, median(got) AS "half got it", median(done[1]) AS "half done",
                  median(done[2]) AS "90% done", median(done[3]) AS "last done", median(whole) AS answered, median(served) AS "a holder took",
                  median(last_got) AS "the last got it", median(last_served) AS "the last took"
           FROM statements GROUP BY 1) USING (kind) ORDER BY 1""",
    "The mean machine meanwhile, in % of its cores. `other` is the kernel's network, tunnels and voters; `queued` is threads that waited for a core": """
WITH windows AS (SELECT kind, min(first_s) AS first_s, max(last_s) AS last_s FROM kinds GROUP BY 1),
     totals AS (SELECT kind, node, max(COLUMNS(* EXCLUDE (kind, node, first_s, last_s))) - min(COLUMNS(* EXCLUDE (kind, node, first_s, last_s)))
                FROM windows JOIN usage ON unix_s BETWEEN first_s AND last_s GROUP BY ALL),
     used AS (SELECT *, (user + nice + system + idle + iowait + irq + softirq + steal) / 100 AS percent FROM totals WHERE unix_s > 0)
SELECT kind, avg(interactive / percent) AS interactive, avg(scan / percent) AS scan, avg(upkeep / percent) AS upkeep,
       avg(bulk / percent) AS bulk, avg(runtime / percent) AS runtime,
       avg(100 - (idle + iowait + steal + interactive + scan + upkeep + bulk + runtime) / percent) AS other, avg(iowait / percent) AS disk,
       avg(steal / percent) AS stolen, avg(idle / percent) AS idle, min(idle / percent) AS "least idle", avg(runnable / percent) AS queued,
       avg(sent_kb / unix_s) AS "sent kB/s", max(sent_kb / unix_s) AS "most sent", avg(read_kb / unix_s) AS "read kB/s"
FROM used GROUP BY 1 ORDER BY 1""",
    "The machines that were last most often, among statements that asked more than three": """
SELECT node, 100 * count(*) / sum(count(*)) OVER () AS "% last", any_value(slowness) AS "slower than the median by",
       median(last_served / served) AS "took, against the median", median(last_got - got) AS "got it later, ms", any_value(peak_mb) AS "peak MB"
FROM statements JOIN (SELECT node, max(loop_us) / median(max(loop_us)) OVER () AS slowness, max(resident_mb) AS peak_mb FROM usage GROUP BY 1) ON node = last
WHERE holders > 3 GROUP BY 1 ORDER BY 2 DESC LIMIT 8""",
}


def cell(value: object) -> str:
    return "" if value is None else f"{value:.1f}" if isinstance(value, float) else str(value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("waits", nargs="+")
    parser.add_argument("--from-s", type=float, default=0, help="after the first request")
    parser.add_argument("--until-s", type=float, default=1e9)
    parser.add_argument("--by", choices=["class", "group"], default="class")
    args = parser.parse_args()
    database, by = duckdb.connect(), f'"{args.by}"'
    for reading in (USAGE, EVENTS):
        database.execute(reading, {"folder": str(args.folder)})
    database.execute(WAITS, {"files": args.waits, "first": args.from_s, "last": args.until_s})
    database.execute(PREPARE.format(by=by))
    for title, query in TABLES.items():
        result = database.sql(query.format(by=by))
        print(f"{title}.\n")
        for row in [result.columns, ["---"] * len(result.columns), *result.fetchall()]:
            print("|", " | ".join(map(cell, row)), "|")
        print()


main()
