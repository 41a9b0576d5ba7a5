# ON CONFLICT stores the later of two listed rows

State: mended
Class: wrong
Found by: a tester who read the new code

**How it showed.** On a cluster, `VALUES (1, (SELECT …)), (1, 0) ON CONFLICT DO NOTHING` stored the second row in about half of the runs. It was never released.

**Cause.** A list with a subquery is a union, whose rows arrive in any order.

**Fix.** With `ON CONFLICT` or `RETURNING`, the rows are sorted by the order that they inherit.

**Test.** `bugs/mended/upsert_takes_listed_rows_out_of_order.py`.

**Cost.** That sort.
