"""After an unrelated ADD COLUMN, a named scenario that makes JSON of a row gets keys such as "usd #9ac5e547c3ed4de2". So it sets the fees to NULL.

Promise: 24, 23 and 119. A named scenario keeps its meaning, and a mismatch is an error.
What happens: to_jsonb(p) ->> currency is the usual way to pick a column by a value. The revenue under the scenario goes from 12 to NULL, with no notice,
for the capture and for the table. The same statement, typed, still gives 12.
Cause: name_as_bound in tables/src/matching.rs gives each column that the text does not mention a name apart, and whole_row in
language/src/bind/nested.rs makes keys of those names.
Control: the scenario before the table is altered, and its statement afterwards.
"""

import lab

TABLES = """CREATE TABLE plans (id integer, currency text, fee numeric, eur numeric, usd numeric); INSERT INTO plans VALUES (1, 'usd', 10, 11, 12)"""
STATEMENT = "UPDATE plans p SET fee = (to_jsonb(p) ->> currency)::numeric"
QUERY = "SELECT sum(fee) FROM plans"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)
    (
        lab.must(sql, f"CREATE CAPTURE revenue AS {QUERY} ALLOW (ALL)"),
        lab.must(sql, f"CREATE SCENARIO local AS ({STATEMENT})"),
    )

    def agrees(statement):
        got, right = (
            [lab.run(sql, f"WHAT IF ({statement}) {asked}") for asked in ("TABLE revenue", QUERY)],
            lab.rerun(oracle, STATEMENT, QUERY),
        )
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return got == [right, right]

    assert agrees("SCENARIO local"), "the control fails"
    for db in sql, oracle:
        lab.must(db, "ALTER TABLE plans ADD COLUMN remark text")
    assert agrees(STATEMENT), "the control fails"
    shows = not agrees("SCENARIO local")
lab.verdict(shows, "a new column changes what a named scenario does")
