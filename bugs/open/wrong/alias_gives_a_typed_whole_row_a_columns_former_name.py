"""A typed scenario's whole row still has a column's former name, if that word is an alias or another relation's column. The answer is silently wrong.

Promise: P11, P24. docs/sql.md: "A whole row has the keys of today, but for a column that the statement calls by its former name." These statements do not call it so.
What happens: after RENAME n TO m, `DELETE FROM c n WHERE to_jsonb(n) ->> 'm' = '10'` deletes nothing under WHAT IF. 0.6 is wrong too, and in the control as well.
Cause: name_as_typed (tables/src/matching.rs) keeps the former name if the word is in `written` or `carried`, which are searches for words.
Control: the same under another alias.
"""

import lab

TABLE = "CREATE TABLE c (id integer, n integer); INSERT INTO c VALUES (1, 10), (2, 20)"
FORMS = [
    "DELETE FROM c @ WHERE to_jsonb(@) ->> 'm' = '10'",
    "DELETE FROM c WHERE to_jsonb(c) ->> 'm' = '10' AND id IN (SELECT @ FROM (VALUES (1)) q (@))",
    "DELETE FROM c WHERE id IN (SELECT id FROM (SELECT *, 1 AS @ FROM c) x WHERE to_jsonb(x) ->> 'm' = '10')",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLE), lab.must(oracle, TABLE)
    lab.must(sql, "CREATE CAPTURE k AS SELECT sum(n) FROM c ALLOW (ALL)")
    for connection in sql, oracle:
        lab.must(connection, "ALTER TABLE c RENAME n TO m")

    def agrees(statement):
        got, right = (
            lab.run(sql, f"WHAT IF ({statement}) TABLE k"),
            lab.rerun(oracle, statement, "SELECT sum(m) FROM c"),
        )
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert all(agrees(form.replace("@", "z")) for form in FORMS), "the control fails"
    shows = not all([agrees(form.replace("@", "n")) for form in FORMS])
lab.verdict(shows, "a word that names no column of the table gives its row a former key")
