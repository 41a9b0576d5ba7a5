"""current_schema() names a schema without USAGE, which the search path now passes over. So it is not the schema in which names are found and made.

Promise: P12. CHANGELOG.md: "The search path passes over schemas without USAGE", as in PostgreSQL, whose current_schema() and current_schemas() do too.
Cause: 20333eeb filters only `SearchPath::usable` (crates/tables/src/schemas.rs). The two functions still give the whole list, as they did before.
Control: she has USAGE.
"""

import lab

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    both = cluster.connect(), oracle
    for it in both:
        lab.must(it, "CREATE USER ann PASSWORD 'a long phrase'; CREATE SCHEMA h; SET search_path = h, public")

    def agrees(step):
        for it in both:
            lab.must(it, "RESET ROLE"), lab.must(it, step), lab.must(it, "SET ROLE ann")
        got, right = [lab.must(it, "SELECT current_schema()::text, current_schemas(false)::text") for it in both]
        print(f"{step}\n  we give {got}\n  right   {right}")
        return got == right

    assert agrees("GRANT USAGE ON SCHEMA h TO ann"), "the control fails"
    shows = not agrees("REVOKE USAGE ON SCHEMA h FROM ann")
lab.verdict(shows, "current_schema() names a closed schema")
