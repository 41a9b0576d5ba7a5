'''A parameter without a type gets it from a window's keys, where PostgreSQL takes it from the select list.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It binds windows after all other clauses.

Cause: crates/language/src/bind/select.rs defines the windows first, since a call needs its window when it is bound.
'''
from lab import Cluster, postgres, verdict

QUERY = b"SELECT x * $1, sum(id) OVER w FROM (VALUES (1, 2.0)) t(id, x) WINDOW w AS (ORDER BY id + $1)"


def ask(connection):
    result = connection.pgconn.exec_params(QUERY, [b"1.5"])
    return result.error_message.decode() or result.get_value(0, 0)


with postgres() as oracle, Cluster() as cluster:
    got, right = ask(cluster.connect()), ask(oracle)
    print(f"{QUERY.decode()} with 1.5\n  we give {got}\n  right   {right}")
    verdict(got != right, "a window's keys settle a parameter's type before the select list does")
