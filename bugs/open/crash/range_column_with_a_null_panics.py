"""`WHERE valid @> DATE '…'` panics, with XX000, if a column of ranges has a NULL and few different values.

Promises: P123 (ranges are PostgreSQL's, in tables, captures and scenarios), P12, P11.
What happens: so do `lower`, `upper`, `isempty`, `&&`, `*` and a cast to text, in plain queries, in CREATE CAPTURE and in scenarios.
  The log has "index out of bounds" at crates/exact/src/nested/code.rs:114.
Cause: `tabulated` (crates/exact/src/evaluate.rs) applies a function once to each different text of a vector, and counts the empty text under a NULL
  among them. It allows for an error there, but the empty text is no range's code, and `Span::of` (range/mod.rs) indexes past its end.
"""

import lab

TABLES = """CREATE TABLE contracts (id integer, valid daterange);
INSERT INTO contracts SELECT g, CASE WHEN g % 100 > 0 THEN daterange('2026-01-01', DATE '2026-02-01' + g % 3) END FROM generate_series(1, 3000) g;
CREATE TABLE complete AS SELECT * FROM contracts WHERE valid IS NOT NULL"""
QUERIES = [
    "SELECT count(*) FROM {} WHERE valid @> DATE '2026-02-01'",
    "SELECT upper(valid), count(*) FROM {} GROUP BY 1",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(query):
        got, right = lab.run(sql, query), lab.must(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert all(agrees(query.format("complete")) for query in QUERIES), "the control fails"
    shows = not all([agrees(query.format("contracts")) for query in QUERIES])
lab.verdict(shows, "a function of a range panics beside a NULL")
