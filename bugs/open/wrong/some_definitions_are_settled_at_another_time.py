"""A parameter's type is settled later than PostgreSQL settles it.

Promise (promises/list.md, P10 and P30): statements are PostgreSQL's. Each case has the name of its page in the journal.
"""
from lab import *


def text_parameter_is_typed_afresh(connection):
    must(connection, "CREATE TABLE m (id text); INSERT INTO m VALUES ('9'), ('10')")
    connection.pgconn.prepare(b"delete", b"DELETE FROM m WHERE id > $1")
    must(connection, "ALTER TABLE m ALTER id TYPE integer USING id::integer")
    connection.pgconn.exec_prepared(b"delete", [b"9"])
    return must(connection, "SELECT id FROM m ORDER BY 1")


with Cluster() as c, postgres() as oracle:
    ours = c.connect()
    cases = [text_parameter_is_typed_afresh]
    outcomes = {case.__name__: (case(ours), case(oracle)) for case in cases}
for name, (got, right) in outcomes.items(): print(f"{name}: we give {got}, right is {right}")
verdict(any(got != right for got, right in outcomes.values()), "something is settled at another time than in PostgreSQL")
