"""jsonb_agg over a function that RETURNS TABLE with one column makes objects, where PostgreSQL makes plain values. So does alias.* of any function of one column.

Promise: 119 and 135.
What happens: [{"net": 9}] for [9].
Cause: json_argument and whole_row in language/src/bind/nested.rs take every relation for a row. In PostgreSQL a function of one column is that value.
Control: RETURNS SETOF.
"""

import lab

TABLES = """CREATE TABLE lines (net integer); INSERT INTO lines VALUES (9);
CREATE FUNCTION nets() RETURNS TABLE (net integer) LANGUAGE sql AS 'SELECT net FROM lines';
CREATE FUNCTION plain_nets() RETURNS SETOF integer LANGUAGE sql AS 'SELECT net FROM lines'"""

assert not lab.differences(TABLES, ["SELECT jsonb_agg(n)::text FROM plain_nets() n"]), "the control fails"
count = lab.differences(
    TABLES,
    ["SELECT jsonb_agg(n)::text FROM nets() n", "SELECT jsonb_agg(e.*)::text FROM jsonb_array_elements('[9]') e"],
)
lab.verdict(count > 0, "a function's one column is wrapped in an object")
