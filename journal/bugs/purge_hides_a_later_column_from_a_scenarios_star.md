# After a purge or a scheduled refresh, a scenario misses a later column that it reads through a `*`

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** `customers` gained `rate`, a word that the capture had for a column of `plans`. After a purge, `UPDATE plans SET rate = (SELECT rate FROM (TABLE customers) c …)` changed nothing, since the inner `rate` passed to `plans`. A `NATURAL JOIN` left it out.

**Cause.** A refresh by ids pins such a column as `rate #id`, so that the capture's text cannot take it for its own. Scenarios were shown that name too.

**Fix.** To a scenario it is a renamed column, and has its name of today. If another captured column of its table has that name, a `*` shows both, and the name is ambiguous as before the purge. See [whole rows after an `ALTER`](../whole-rows-after-an-alter.md).

**Test.** `golden/whole_rows_after_an_alter.slt`.

**Cost.** None. `sources()` and `DESCRIBE CAPTURE` still show the pinned name until `REFRESH CAPTURE`.
