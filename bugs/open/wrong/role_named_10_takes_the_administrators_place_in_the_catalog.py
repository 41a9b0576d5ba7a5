"""Once a role is named "10", the privilege functions answer for it when the administrator asks about herself.

Promise: 88: pg_catalog and information_schema are PostgreSQL's. Version 0.4 answers rightly.
What happens: has_table_privilege('t', 'SELECT') is false for the administrator, whose id is 10. So it goes for any role
whose id is another's name. A name is also still folded if it is not found: 'ANN' is ann, and gets 42704 in PostgreSQL.
Cause: `role_id` (pg_catalog/src/definitions.sql) gets ids and names alike as text, and tries the name first.
"""
import lab

ASKED = ["SELECT has_table_privilege('t', 'SELECT')", "SELECT pg_has_role('ann', 'MEMBER')",
         "SELECT count(*) FROM information_schema.columns WHERE table_name = 't'"]


def differences(setup):
    lab.must(ours, setup), lab.must(oracle, setup)
    print(pairs := [(lab.run(ours, ask), lab.must(oracle, ask)) for ask in ASKED])
    return sum(got != right for got, right in pairs)


with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    ours = cluster.connect()
    assert not differences('CREATE TABLE t (a integer); CREATE ROLE ann; CREATE ROLE "11"'), "the control fails"
    count = differences('CREATE ROLE "10"')
lab.verdict(count, "a role's name is taken for another's id")
