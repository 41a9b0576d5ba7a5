# A correlated subquery can still fail on a row that matches no outer one

State: open
Class: wrong

**How it showed.** `(SELECT sum(r) FROM (SELECT t_id, sum(10 / q) AS r FROM o GROUP BY t_id) w WHERE t_id >= t.id)` divides by zero for a key that no outer row asks for. So does one over a `DISTINCT` or a window, and one whose key is computed and can fail. It is what remains of `correlated_subquery_fails_on_other_keys`. Of 220 random statements that were aimed at that fix, 40 failed so, and none gave other rows.

**Cause.** A sieve takes the conditions of the subquery's own join, if they cannot fail. A correlation other than an equality is tested further down, in a join to the outer values, and sends no sieve into that join's other side. Why `DISTINCT` and a window stop one is not known.

**Fix.** None yet. Letting a sieve pass a window was tried, and did not help even there. The outcome is an error.

**Test.** `bugs/open/wrong/nested_source_fails_on_other_keys.py`.

**Cost.** None.
