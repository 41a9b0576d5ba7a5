"""WHY NOT says `no_source` of an account that an inner join to `unnest` drops, though making that join a left one gives the row.

Promise: P45. The verdict is truly `no_source`. docs/sql.md: an operator is "an inner join (by making it a left join)".
What happens: "Even with everything relaxed, no row has name = 'cy'". cy is in `accounts`, with no add-ons. `trace()` gives no row at all.
Cause: crates/language/src/bind/relax.rs, `inner_join`: a join gets a switch only if its ON has a key equality, and that of a lateral join lies inside its right side.
"""

import lab

TABLES = """CREATE TABLE accounts (name text, addons text[]); INSERT INTO accounts VALUES ('ada', '{audit}'), ('cy', '{}');
CREATE TABLE bought (name text, addon text); INSERT INTO bought VALUES ('ada', 'audit')"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def explains(query):
        assert lab.must(oracle, f"SELECT 1 FROM ({query.replace('JOIN', 'LEFT JOIN')}) q WHERE name = 'cy'"), (
            "a left join must give the row"
        )
        lab.must(sql, f"CREATE OR REPLACE CAPTURE report AS {query} ALLOW (WHY NOT)")
        rows = lab.must(sql, "WHY NOT report WHERE name = 'cy'")
        print(query, *rows, sep="\n  ")
        return all(
            row[0] == "explained" and lab.must(oracle, f"SELECT 1 FROM ({row[2]}) q WHERE name = 'cy'") for row in rows
        )

    assert explains("SELECT a.name, addon FROM accounts a JOIN bought b ON b.name = a.name"), "the control fails"
    shows = not explains("SELECT a.name, addon FROM accounts a JOIN LATERAL unnest(a.addons) AS addon ON true")
lab.verdict(shows, "a row that an inner lateral join drops is said to have no source")
