# ORDER BY and LIMIT after a query in parentheses applied to its result

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `(SELECT … LIMIT 2) ORDER BY day DESC` limited first.

**Cause.** The two sets of clauses were bound apart.

**Fix.** `parse/parenthesis.rs` merges them, before the binder or `WHY NOT` sees them.

**Test.** `dialect/orders.sql`. The random queries of `nested.rs` found that `WHY NOT` then missed the text of a conjunct with such a subquery, which is mended too.

**Cost.** A clause that comes twice is now `42601`, as in PostgreSQL.
