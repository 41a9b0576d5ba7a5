"""The members of a set in the select list come sorted by value if the same SELECT has an ORDER BY that does not name them.

PostgreSQL sorts first and makes the set afterwards, so each row's members keep their order.
"""
import lab

TABLES = "CREATE TABLE invoices (id integer, addons text[]); INSERT INTO invoices VALUES (1, '{zone,audit,mail}')"
CONTROL = "SELECT array_agg(a)::text FROM (SELECT unnest(addons) AS a FROM (SELECT * FROM invoices ORDER BY id) sorted) s"
QUERIES = [
    "SELECT array_agg(a)::text FROM (SELECT unnest(addons) AS a FROM invoices ORDER BY id) s",
    "SELECT id, unnest(addons) FROM invoices ORDER BY id LIMIT 1",
]

assert not lab.differences(TABLES, [CONTROL]), "the control fails"
lab.verdict(lab.differences(TABLES, QUERIES) > 0, "a sort shuffles the members of a list")
