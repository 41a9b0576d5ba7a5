"""A line that ALTER CAPTURE … ALLOW has added keeps its function's old definition through every REFRESH, so a scope that was narrowed stays wide.

Promise: P136, P182. REFRESH CAPTURE takes today's definitions, and a grantee does only what a line names.
What happens: once the scope's function leaves out the south, a grantee is refused on the capture that was made with the line,
and still changes the south's fees on the one that was given it later.
Cause: `alter` (crates/capture/src/build/refresh.rs) puts the lines into `Origin::definition` with their functions written out.
"""

import lab

QUERY = "SELECT sum(fee) FROM customers"
LINE = "UPDATE customers SET fee BY (region) WHERE is_open(region)"
SCENARIO = "WHAT IF (UPDATE customers SET fee = 0 WHERE region = 'south')"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    for step in [
        "CREATE TABLE customers (region text, fee integer); INSERT INTO customers VALUES ('north', 10), ('south', 40)",
        "CREATE FUNCTION is_open(region text) RETURNS boolean RETURN region IN ('north', 'south')",
        f"CREATE CAPTURE made_with AS {QUERY} ALLOW ({LINE})",
        f"CREATE CAPTURE given_later AS {QUERY}",
        f"ALTER CAPTURE given_later ALLOW ({LINE})",
        "CREATE USER ann PASSWORD 'a long phrase'",
        "GRANT SELECT ON made_with, given_later TO ann",
    ]:
        lab.must(admin, step)
    ann = cluster.connect(user="ann", password="a long phrase")
    assert all(lab.run(ann, f"{SCENARIO} TABLE {it}") == [(10,)] for it in ["made_with", "given_later"]), (
        "the control fails"
    )
    lab.must(admin, "CREATE OR REPLACE FUNCTION is_open(region text) RETURNS boolean RETURN region = 'north'")
    lab.must(admin, "REFRESH CAPTURE made_with, given_later")
    got, right = lab.run(ann, f"{SCENARIO} TABLE given_later"), lab.run(ann, f"{SCENARIO} TABLE made_with")
    assert lab.failed(right), "the control fails"
    print(f"we give {got}\nright   {right}")
lab.verdict(not lab.same(got, right), "a line that was added later does not follow its function at a refresh")
