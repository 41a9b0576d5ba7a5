"""A scenario that changes nothing gives another median than the capture itself: 3.00 for 3. Which it shows depends on the level that is read.

Promises: P17 (classes, levels, circuits and `fast_paths` change no answer), P20 (a capture gives the same rows each time).
What happens: a column of plain `numeric` has 3, 3.0 and 3.00. `percentile_disc`, `mode`, `DISTINCT ON`, `row_number`, `ORDER BY … LIMIT` and
  `array_agg(DISTINCT …)` show whichever comes first in the terms at hand. Each outcome is one that PostgreSQL could give, but they differ from each other.
Cause: ties are broken by the other columns' *values* (`Window::sort_keys`, and `ordinals` in crates/term_executor/src/sort.rs, which compares canonical forms).
  Values that are equal and yet differ still tie, and then keep the order of the stored terms. Only group keys, `min` and `max` have a rule for them (P128).
"""

import lab

TABLES = """CREATE TABLE orders (id integer, shop integer, price numeric, fixed numeric(6,2)) DISTRIBUTED BY (id);
INSERT INTO orders SELECT g, g % 5, CASE g % 3 WHEN 0 THEN 2.0 WHEN 1 THEN 2 ELSE 2.00 END + g % 4, 2 + g % 4 FROM generate_series(1, 20000) g"""
QUERY = (
    "SELECT shop, (percentile_disc(0.5) WITHIN GROUP (ORDER BY {}))::text AS median FROM orders GROUP BY 1 ORDER BY 1"
)

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)

    def is_steady(column):
        lab.must(sql, f"CREATE OR REPLACE CAPTURE medians AS {QUERY.format(column)} ALLOW (ALL)")
        answers = [lab.must(sql, "TABLE medians")]
        for setting in "level_cache = off", "level_cache = wait", "fast_paths = off":
            for statement in f"UPDATE orders SET {column} = {column} WHERE id = 7", "DELETE FROM orders WHERE id = 0":
                answers.append(lab.must(sql, f"SET {setting}; WHAT IF ({statement}) TABLE medians"))
        lab.must(sql, "RESET ALL")
        print(column, *dict.fromkeys(map(str, answers)), sep="\n  ")
        return all(answer == answers[0] for answer in answers)

    assert is_steady("fixed"), "the control fails"
    shows = not is_steady("price")
lab.verdict(shows, "scenarios that change nothing give other rows than the capture")
