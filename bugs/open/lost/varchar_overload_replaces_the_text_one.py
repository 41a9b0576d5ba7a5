"""CREATE OR REPLACE FUNCTION f(varchar) replaces f(text), and DROP FUNCTION IF EXISTS f(varchar) drops it. In PostgreSQL they are two functions.

Promise: P12, P135. A statement does what PostgreSQL's would, or fails.
Cause: `identity` (crates/language/src/function.rs) names a function by types in which `varchar` is `text`.
"""

import lab

MAKE = "CREATE OR REPLACE FUNCTION label(x text) RETURNS text RETURN 'of text'"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees_after(statement):
        for it in sql, oracle:
            lab.must(it, MAKE), lab.run(it, statement)
        got, right = lab.run(sql, "SELECT label('a'::text)"), lab.must(oracle, "SELECT label('a'::text)")
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return got == right

    assert agrees_after("CREATE OR REPLACE FUNCTION label(x integer) RETURNS text RETURN 'of integer'"), (
        "the control fails"
    )
    shows = not all(
        [
            agrees_after("DROP FUNCTION IF EXISTS label(varchar)"),
            agrees_after("CREATE OR REPLACE FUNCTION label(x varchar) RETURNS text RETURN 'of varchar'"),
        ]
    )
lab.verdict(shows, "a statement on f(varchar) replaces or drops f(text)")
