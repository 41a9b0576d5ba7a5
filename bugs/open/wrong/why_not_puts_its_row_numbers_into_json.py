"""WHY NOT gives a row that no relaxing makes: its JSON has a key "place in item 1", and relaxed_sql is another query than the captured one.

Promise: 44. To drop the condition `paid` gives [9, 8].
What happens: the explanation shows [{"value": 9, "place in item 1": 1}, …], and its SQL gives that. Asked for the true value, or with any other use of
the alias, such as l ->> 0, WHY NOT gets 0A000.
Cause: Numbering in language/src/relaxable/numbering.rs wraps an item of FROM in SELECT *, row_number() under the same alias. That changes what the bare
alias means. Searched::may_give_a_row in capture/src/why_not/written.rs then puts the wrong query's row in the place of the right one.
Control: the same with a name for the column.
"""

import json

import lab

TABLES = """CREATE TABLE invoices (id integer, paid boolean, lines jsonb); INSERT INTO invoices VALUES (1, true, '[3, 1]'), (2, false, '[9, 8]')"""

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

    def is_right(item, value):
        query = f"SELECT id, (SELECT jsonb_agg({value}) FROM jsonb_array_elements(lines) {item}) AS amounts FROM invoices WHERE paid"
        return holds(query, "id = 2") and lab.run(
            oracle, f"SELECT amounts FROM ({lab.must(sql, WHICH)[0][0]}) r WHERE id = 2"
        ) == [([9, 8],)]

    WHICH = "SELECT relaxed_sql FROM why_not($$c$$, $$id = 2$$)"
    assert is_right("l (amount)", "amount"), "the control fails"
    shows = not is_right("l", "l")
lab.verdict(shows, "an explanation has a row that relaxing does not give")
