"""WHY NOT gives a false explanation, and a false no_source, for a whole row of a table that is joined with a comma.

Promise: 44 and 45. whole_row_is_not_null_under_a_relaxed_join mended this for JOIN … ON only.
What happens: with the join relaxed, to_jsonb(p) is NULL. The search takes it for {"plan": null, …}. So it explains a row whose terms are NOT NULL, which its
own relaxed_sql does not give, and says of the row that this does give that nothing makes it.
Cause: from.rs in language/src/bind makes a comma's join only with the WHERE, after whole_row in nested.rs has bound the select list and looked for paddings.
Control: the same with JOIN … ON.
"""

import lab

TABLES = """CREATE TABLE accounts (id integer, plan integer); CREATE TABLE plans (plan integer, fee integer);
INSERT INTO accounts VALUES (1, 1), (2, 7); INSERT INTO plans VALUES (1, 10)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def is_true(rows):
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS SELECT id, to_jsonb(p) AS terms FROM {rows} ALLOW (WHY NOT)")
        outcomes = []
        for condition in "id = 2 AND terms IS NULL", "id = 2 AND terms IS NOT NULL":
            verdict, _, relaxed, *_ = lab.must(sql, f"WHY NOT c WHERE {condition}")[0]
            given = relaxed and lab.must(oracle, f"SELECT * FROM ({relaxed}) r WHERE {condition}")
            print(f"{rows}: {condition}: {verdict}; its SQL gives {given}")
            outcomes.append((verdict, given))
        return outcomes == [("explained", [(2, None)]), ("no_source", None)]

    assert is_true("accounts a JOIN plans p ON p.plan = a.plan"), "the control fails"
    shows = not is_true("accounts a, plans p WHERE p.plan = a.plan")
lab.verdict(shows, "an explanation names a join whose relaxing does not give the row")
