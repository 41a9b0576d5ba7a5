"""A default that converts between dates and instants is computed once, in the zone of its maker. PostgreSQL does so at each INSERT, in the writer's.

Promise: 12 and 143, "conversions are in the reader's zone".
What happens: with DEFAULT DATE '2026-02-01' on a timestamptz made in Paris, a writer in Lima stores 31 January 18:00, and PostgreSQL 1 February 00:00.
Cause: a default is stored as a value of its column's type, so the conversion is folded at CREATE TABLE. To refuse such a default would be right too.
Control: a plain literal, which both read when the table is made.
"""

import lab

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(default):
        outcomes = []
        for db in sql, oracle:
            made = lab.run(
                db,
                f"SET TIME ZONE 'Europe/Paris'; DROP TABLE IF EXISTS terms; CREATE TABLE terms (id integer, since timestamptz DEFAULT {default})",
            )
            if lab.failed(made):
                return made.startswith("ERROR 0A000") and default.startswith("DATE")
            lab.must(db, "SET TIME ZONE 'America/Lima'")
            outcomes.append(lab.must(db, "INSERT INTO terms (id) VALUES (1); SELECT since::text FROM terms"))
        print(f"{default}\n  we give {outcomes[0]}\n  right   {outcomes[1]}")
        return outcomes[0] == outcomes[1]

    assert agrees("'2026-02-01'"), "the control fails"
    shows = not agrees("DATE '2026-02-01'")
lab.verdict(shows, "a default stores another instant than PostgreSQL's")
