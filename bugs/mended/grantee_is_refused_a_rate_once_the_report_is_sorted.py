"""Under ALL, a grantee can no longer change a rate in sum(pay * rate), once the capture's result has an ordinary ORDER BY. She gets 42501.

What happens: that is so for ORDER BY the name alone, above ROLLUP, UNION ALL, upper(name) or a second key, and for ORDER BY the shown sum without LIMIT.
The program before 20333eeb answers all of them.
Promise: P72, P183. docs/access.md: "sums, products and averages that are added up and shown join nothing". keys.rs means to allow the last too (`shown_order`).
Cause: probably `Search::sort_by` (crates/capture/src/exposure/keys.rs), which takes the capture's own tie-breakers for sort keys, while `shown_order` does not
match a capture's plan. Only keys after all those of a plain GROUP BY are passed over.
Control: the same queries without ORDER BY.
"""

import lab

FROM = "FROM staff JOIN rates USING (grade)"
QUERIES = [
    (f"SELECT name, sum(pay * rate) {FROM} GROUP BY ROLLUP (name)", "1"),
    (f"SELECT name, sum(pay * rate) {FROM} GROUP BY 1 UNION ALL SELECT 'all', sum(pay * rate) {FROM}", "1"),
    (f"SELECT upper(name), sum(pay * rate) {FROM} GROUP BY name", "1"),
    (f"SELECT name, sum(pay * rate), rates.grade {FROM} GROUP BY 1, 3", "1"),
    (f"SELECT name, sum(pay * rate) {FROM} GROUP BY 1", "2 DESC"),
]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(
        admin := cluster.connect(),
        """CREATE TABLE staff (grade integer, pay integer); INSERT INTO staff VALUES (1, 10), (1, 20);
        CREATE TABLE rates (grade integer, rate numeric, name text); INSERT INTO rates VALUES (1, 2, 'a');
        CREATE USER ann PASSWORD 'a long phrase'; GRANT SELECT ON rates TO ann""",
    )
    ann = cluster.connect(user="ann", password="a long phrase")

    def answers(query):
        lab.must(admin, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL)"), lab.must(admin, "GRANT SELECT ON c TO ann")
        got = lab.run(ann, "WHAT IF (UPDATE rates SET rate = 3) TABLE c")
        print(f"{query}\n  {str(got)[:90]}")
        return not lab.failed(got) and all(row[1] == 90 for row in got)

    assert all(answers(query) for query, _ in QUERIES), "the control fails"
    shows = not all([answers(f"{query} ORDER BY {key}") for query, key in QUERIES])
lab.verdict(shows, "a sorted report refuses its grantee")
