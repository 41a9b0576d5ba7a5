"""A STRICT function of a set gives its rows sorted by value, whatever its ORDER BY says. So LIMIT 1 takes the oldest price, and not the latest.

Promise: 135 and 129. PostgreSQL runs the body and hands its rows on as they come.
What happens: SELECT * FROM prices_of('gb') LIMIT 1 gives 5, and PostgreSQL 9. array_agg over it is in the wrong order too.
Cause: rows_of in language/src/bind/inline.rs joins the body to one row that holds the arguments. ordering_input in build/inherit.rs takes a
join's order from its left side alone, which is that row.
Control: the same function without STRICT.
"""

import lab

FUNCTION = "CREATE FUNCTION {}(m text) RETURNS SETOF integer LANGUAGE sql STABLE {} AS 'SELECT price FROM prices WHERE meter = m ORDER BY since DESC'"
TABLES = f"""CREATE TABLE prices (meter text, since date, price integer);
INSERT INTO prices VALUES ('gb', '2026-01-01', 5), ('gb', '2026-02-01', 7), ('gb', '2026-03-01', 9);
{FUNCTION.format("lax_prices_of", "")}; {FUNCTION.format("prices_of", "STRICT")}"""
QUERIES = ["SELECT * FROM {}('gb') LIMIT 1", "SELECT array_agg(p)::text FROM {}('gb') p"]

assert not lab.differences(TABLES, [query.format("lax_prices_of") for query in QUERIES]), "the control fails"
lab.verdict(
    lab.differences(TABLES, [query.format("prices_of") for query in QUERIES]) > 0,
    "STRICT takes a function's order away",
)
