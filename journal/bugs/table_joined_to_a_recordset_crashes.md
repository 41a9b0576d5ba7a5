# A plain sum over `FROM inv, jsonb_to_recordset(doc)` gets XX000, "the statement's work has crashed"

State: mended
Class: crash
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 answers.

**Cause.** A lateral side's order is marked by a sort without keys, which goes when the plan is finished. A subquery's side checks are searched before that, and read the first key of every sort.

**Fix.** `hold_checks` takes the marks out of the copy that it searches. The full tests showed the crash too; it was never released.

**Test.** The records of `dialect/json.sql`.

**Cost.** None.
