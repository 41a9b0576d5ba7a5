"""The members of a table's array or JSON list come out sorted by value, and not in their own order. So a list that is rebuilt is another list.

Promise: 11, 12, 119 and 122. E11 does not excuse it: one row is read, and no plan of PostgreSQL's reorders a function's rows.
What happens: array_agg over unnest of {zone,audit,mail} gives {audit,mail,zone}, and jsonb_agg over an invoice's lines shuffles them. It is stored so by
INSERT … SELECT, and a capture has it too. With GROUP BY id, as people write it, all invoices are shuffled.
Cause: expose_order and ordering_input in language/src/build/inherit.rs count a series' place only if the rows below it have an order or are the unit.
A table has none, so the place is dropped and the tie is broken by the members' values.
Control: the same with WITH ORDINALITY and an ORDER BY.
"""

import lab

TABLES = """CREATE TABLE invoices (id integer, addons text[], lines jsonb);
INSERT INTO invoices VALUES (1, '{zone,audit,mail}', '[{"net": 30, "x": 1}, {"net": 10, "x": 1}, {"net": 20, "x": 1}]')"""
CONTROL = "SELECT array_agg(a ORDER BY n)::text FROM invoices, unnest(addons) WITH ORDINALITY u (a, n)"
QUERIES = [
    "SELECT array_agg(a)::text FROM invoices, unnest(addons) a",
    "SELECT jsonb_agg(line - 'x')::text FROM invoices, jsonb_array_elements(lines) line",
    "SELECT string_agg(a, ',') FROM (SELECT unnest(addons) AS a FROM invoices) s",
    "SELECT a, row_number() OVER () FROM invoices, unnest(addons) a",
]

assert not lab.differences(TABLES, [CONTROL]), "the control fails"
lab.verdict(lab.differences(TABLES, QUERIES) > 0, "the members of a stored list lose their order")
