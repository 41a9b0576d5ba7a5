"""relaxed_sql is a syntax error on PostgreSQL if the query takes a member of a parameter, as in $rates[tier].

Promise: 44: it "runs as it is".
What happens: it has CAST(… AS numeric[])[tier], which needs parentheses. 42601.
Cause: Editor::filled in language/src/relaxable/editor.rs. Our own parser takes the form, so the check before it is returned passes.
Control: the parameter in parentheses.
"""

import lab

TABLES = """CREATE TABLE calls (id integer, tier integer, billed boolean); INSERT INTO calls VALUES (1, 2, false)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def holds(query, condition, lines=""):
        """Whether there is an explanation, and each has a row that meets the condition and that its SQL gives on PostgreSQL."""
        lab.must(sql, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (WHY NOT{lines})")
        found = lab.run(sql, f"WHY NOT c WHERE {condition}")
        print(f"{query}\n  WHY NOT {condition}: {found}")
        if lab.failed(found) or found[0][0] != "explained":
            return False
        rows = [
            lab.run(oracle, f"SELECT to_jsonb(r) FROM ({relaxed}) r WHERE {condition}") for _, _, relaxed, _, _ in found
        ]
        print(f"  PostgreSQL gives {rows}")
        return all(not lab.failed(own) and (row,) in own for own, (*_, row, _) in zip(rows, found, strict=False))

    query, line = "SELECT id, {}[tier] AS rate FROM calls WHERE billed", "; SET $rates integer[] DEFAULT ARRAY[5, 3]"
    assert holds(query.format("($rates)"), "id = 1", line), "the control fails"
    shows = not holds(query.format("$rates"), "id = 1", line)
lab.verdict(shows, "relaxed_sql does not run on PostgreSQL")
