"""A MERGE stores 1 for floor(sum) of ten floats of 0.1. PostgreSQL gives 0 in every order of the rows, as do our own SELECT and 0.6.

A scenario with that sum answers 0 for a capture asked alone, and 1 for the same capture asked beside another.
Promise: P11, P12. Every write stores what PostgreSQL would, and a what-if answer equals a rerun.
Cause: `exact_sum` (crates/language/src/build/repeatable.rs, 0c317fb7) adds the floats' shortest decimals, which gives a sum that no order of additions does.
Control: a MERGE of one clause.
"""

import lab

TABLES = """CREATE TABLE terms AS SELECT 1 AS id, 0.1::float8 AS x FROM generate_series(1, 10);
CREATE TABLE sums (id integer, whole float8)"""
MERGE = """MERGE INTO sums USING (SELECT id, floor(sum(x)) AS whole FROM terms GROUP BY id) s ON sums.id = s.id {}
WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.whole); TABLE sums"""

assert not lab.differences(TABLES, [MERGE.format("")]), "the control fails"
shows = lab.differences(TABLES, [MERGE.format("WHEN MATCHED THEN UPDATE SET whole = s.whole")])
lab.verdict(shows, "a sum is stored that PostgreSQL gives in no order")
