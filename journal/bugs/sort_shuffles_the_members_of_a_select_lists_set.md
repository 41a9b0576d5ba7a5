# An `ORDER BY` sorts the members of a set in its own select list by value

State: open
Class: wrong
Found by: a developer (a model), while mending [the order of lists](unnest_loses_the_order_of_its_array.md)

**How it showed.** `SELECT id, unnest(addons) FROM invoices ORDER BY id LIMIT 1` gives `audit` of `{zone,audit,mail}`. PostgreSQL sorts before it makes a set that no key reads, and gives `zone`.

**Cause.** `Binder::finish` breaks the ties of an `ORDER BY` by the other output columns, and the member is one of those.

**Fix.** None yet. The ties have to go by the columns that do not read the set, and then by the [run](../runs-of-rows.md). Relaxed SQL and the fuzzer's reference both spell ties out by the
output columns, which makes PostgreSQL sort the members too, so both have to change with it. Until then, sort in a subquery, or use `WITH ORDINALITY`.

**Test.** `bugs/open/wrong/sort_shuffles_the_members_of_a_select_lists_set.py`, which is expected to fail.
