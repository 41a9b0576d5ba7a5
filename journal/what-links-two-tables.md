# What links two tables

## The problem

Under `ALL`, a grantee may change a table that she can read, unless that lets her choose a key by which it joins one that she cannot. Three testers in turn found ways to join that the search for keys did not know: a lookup in JSON,
then an order, a count, and a test above an aggregate or a union. The search looked at one call at a time, and forgot at each aggregate and union what had gone into a column.

## The options

| Option | Verdict |
|---|---|
| Add sorts and counts to the list | It mends the examples. `HAVING sum(t.id - s.id) = 0` and `max(pay - 9999 * (t.id - s.id)²)` would have been next. |
| Refuse any column that is tested above a hidden table | It is closed, but the plan is not optimised, so `WHERE t.is_active` above a join would count. |
| Refuse any column that meets a hidden one | It refuses `sum(minutes * rate)`, which is what the product is for. |
| **Carry what has met in each column, and link it on any use but adding up and showing** | Chosen. |

## What we got wrong on the way

- A union's column is *one of* its branches, and no mixture. `WHERE amount > 0` above one links nothing. Its branches meet only where rows are compared or added up.
- A count that stood for all its tables' columns made every average link, and made those columns equal keys. So a division by a count is as one by a constant, and a count equals nothing.
- A running total of one table's values in another's order is a rank. The first version missed it, and the new test showed that.
- Our own tie-breakers made `ORDER BY plan LIMIT 2` sort by the revenue too. Keys after all those of the `GROUP BY` decide nothing, and are passed over.
- Rounding was on the list of what is harmless, and `pay * ((t.id - s.id + 1000) / 1000)` is a test. A rounded value is now harmless only until it is multiplied by a column.

## What is left

A rounded product that is only added up can still be probed, which docs/access.md says. And an aggregate of a third table's column, which a join with hidden rows multiplies, is not taken for a count.
