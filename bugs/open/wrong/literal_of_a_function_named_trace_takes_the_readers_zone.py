"""In a view, the literal argument of a user's function named `trace`, `answer` or `sources` is read in the reader's time zone.

Promise: P143. A view keeps what its literals meant. To refuse the function's name with 0A000 would be right too.
Cause: `with_literals_as_stored` (crates/language/src/stored_literal.rs) takes a string after any such word and a parenthesis for SQL.
"""

import lab

PARIS_MIDNIGHT = [(1769900400,)]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    maker, reader = cluster.connect(), cluster.connect()
    (
        lab.must(maker, "SET TIME ZONE 'Europe/Paris'; CREATE SCHEMA s"),
        lab.must(reader, "SET TIME ZONE 'America/New_York'"),
    )

    def read_through(name):
        made = lab.run(maker, f"CREATE FUNCTION s.{name}(t timestamptz) RETURNS numeric RETURN extract(epoch FROM t)")
        if lab.failed(made):
            return made
        lab.must(maker, f"CREATE VIEW of_{name} AS SELECT s.{name}('2026-02-01')")
        return lab.must(reader, f"TABLE of_{name}")

    assert read_through("other") == PARIS_MIDNIGHT, "the control fails"
    print(f"we give {(got := read_through('trace'))}\nright   {PARIS_MIDNIGHT}")
lab.verdict(
    got != PARIS_MIDNIGHT and not str(got).startswith("ERROR 0A000"), "a view's literal takes its reader's zone"
)
