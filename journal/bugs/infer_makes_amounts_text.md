# One `n/a` makes INFER store a column of amounts as text, so 9.90 is the dearest fee

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Only a notice tells, which drivers do not show. COPY succeeds. Among the amounts, max(fee) is 9.90 and not 1249.50.

**Cause.** crates/load/src/files/typing.rs, `notice`, finds the value and the option that reads it, and only remarks on them. Mended once the load is refused,
naming the value, or the amounts compare as numbers.

**Fix.** None yet.

**Test.** `bugs/open/wrong/infer_makes_amounts_text.py`, which is expected to fail.
