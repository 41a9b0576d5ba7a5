"""relaxed_sql lacks the row on PostgreSQL, if the capture reads a view from another time zone that has an array literal of instants.

Promise: 44 and 143.
What happens: the literal is printed as $stored_m_Asia_2fTokyo${2026-02-01}$stored_m_Asia_2fTokyo$. PostgreSQL takes that for a plain string, in its session's zone.
Cause: post_visit_value in language/src/relaxable/editor.rs writes a stored literal with its offset, unless it has a brace.
Control: the same view with a single instant.
"""

import json

import lab

TABLES = """CREATE TABLE calls (id integer, at timestamptz, billed boolean); INSERT INTO calls VALUES (1, '2026-01-31 20:00+00', false);
SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW plain AS SELECT id, billed, (at >= '2026-02-01')::integer AS period FROM calls;
CREATE VIEW listed AS SELECT id, billed, width_bucket(at, '{2026-02-01,2026-03-01}'::timestamptz[]) AS period FROM calls; SET TIME ZONE 'UTC'"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def holds(query, condition):
        """Whether there is an explanation, and each has a row that meets the condition and that its SQL gives on PostgreSQL."""
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (WHY NOT)")
        found = lab.run(sql, f"WHY NOT c WHERE {condition}")
        print(f"{query}\n  WHY NOT {condition}: {found}")
        if lab.failed(found) or found[0][0] != "explained":
            return False
        rows = [
            lab.run(oracle, f"SELECT to_jsonb(r) FROM ({relaxed}) r WHERE {condition}") for _, _, relaxed, _, _ in found
        ]
        print(f"  PostgreSQL gives {rows}")
        return all(
            not lab.failed(own) and (row if isinstance(row, dict) else json.loads(row),) in own
            for own, (*_, row, _) in zip(rows, found, strict=False)
        )

    assert holds("SELECT id, period FROM plain WHERE billed", "period = 1"), "the control fails"
    shows = not holds("SELECT id, period FROM listed WHERE billed", "period = 1")
lab.verdict(shows, "relaxed_sql reads a stored array of instants in another zone")
