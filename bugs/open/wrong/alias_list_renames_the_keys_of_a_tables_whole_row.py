"""`to_jsonb(x)` over `t x (p, q)` has the keys p and q. PostgreSQL's has the table's own, since the row is of the table's type.

Promise: P12. A query gives what it gives in PostgreSQL.
Cause: `source` in crates/language/src/bind/from.rs renames a relation's columns, and a whole row is made of those.
Control: the same over a subquery, whose row does take the list's names.
"""

import lab

TABLE = "CREATE TABLE t (k integer, a integer); INSERT INTO t VALUES (1, 2)"

assert not lab.differences(TABLE, ["SELECT to_jsonb(x)::text FROM (TABLE t) x (p, q)"]), "the control fails"
lab.verdict(lab.differences(TABLE, ["SELECT to_jsonb(x)::text FROM t x (p, q)"]) > 0, "a row has an alias's keys")
