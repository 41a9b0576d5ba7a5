# A spreadsheet's last line of totals is loaded as a row under INFER, and every sum is doubled

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Only a notice tells, which drivers do not show. COPY succeeds, and the fees add up to 2,598.80 where the sheet says 1,299.40.

**Cause.** crates/load/src/delimited/totals.rs finds the line, and only remarks on it. Mended once the load is refused, with a hint that names the way on, or
the line is left out.

**Fix.** None yet.

**Test.** `bugs/open/wrong/sheets_total_doubles_every_sum.py`, which is expected to fail.
