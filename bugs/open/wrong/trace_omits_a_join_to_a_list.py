"""trace() has no row for an inner join to unnest or jsonb_array_elements, though that drops the rows with empty lists and repeats the others.

Promise: 46. docs/sql.md, Trace: "There is a row for each join".
What happens: of three accounts, two are dropped and one is doubled, and trace() tells of no operator at all. A user's function in that place has its row.
Cause: dependent_join in language/src/build/decorrelate/mod.rs puts a lateral series on top of its left side, so no join is left to carry the mark.
Control: the same list through a function in SQL.
"""

import lab

TABLES = """CREATE TABLE accounts (id integer, addons text[]); INSERT INTO accounts VALUES (1, '{audit,sso}'), (2, '{}'), (3, NULL);
CREATE TABLE fees (addon text); INSERT INTO fees VALUES ('audit'), ('sso');
CREATE FUNCTION bought(list text[]) RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT addon FROM fees WHERE addon = ANY (list)'"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)

    def is_counted(join):
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS SELECT id, count(*) FROM accounts {join} GROUP BY 1")
        rows = lab.run(sql, "SELECT rows_in, rows_dropped, rows_added FROM trace('c', 'id > 0')")
        print(f"{join}: {rows}")
        return rows == [(3, 2, 1)]

    assert is_counted("CROSS JOIN bought(addons) a"), "the control fails"
    shows = not all(
        [
            is_counted("CROSS JOIN unnest(addons) a"),
            is_counted("JOIN jsonb_array_elements(to_jsonb(coalesce(addons, '{}'))) a ON true"),
        ]
    )
lab.verdict(shows, "trace() is silent about the join that loses the rows")
