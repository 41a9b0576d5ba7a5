# Layers of subqueries that can fail were refused as too complex

State: mended
Class: refused
Found by: a second reader of a fix

**How it showed.** Nine layers of `SELECT id, total + (SELECT sum(a * b) …) FROM (…) s WHERE total >= 0` got `54001`, and 0.2.1 answered. A second reader found it in the fix of `guard_does_not_reach_into_from`.

**Cause.** The recipes of the inner layers were followed, and each outer layer then copied that larger plan.

**Fix.** A recipe is not followed once a filter has read its column, which spares no row. A plan that is too large with recipes is bound again without them.

**Test.** `golden/layers_of_subqueries.slt`.

**Cost.** Such a statement is bound twice, and may fail on a row that it drops. Four to six such layers, with several conditions each, still take up to ten times as long to plan as in 0.2.1.
