# One `n/a` makes INFER store a column of amounts as text, so 9.90 is the dearest fee

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Only a notice tells, which drivers do not show. COPY succeeds. Among the amounts, max(fee) is 9.90 and not 1249.50.

**Cause.** crates/load/src/files/typing.rs, `notice`, finds the value and the option that reads it, and only remarks on them. Mended once the load is refused,
naming the value, or the amounts compare as numbers.

**Fix.** A stray among numbers or dates is an error before the table is made, and its hint has the option that reads it (`load/src/files/typing.rs`). No right
type can be had without asking: `n/a` may be a missing fee or a value ([why](../strays-and-totals.md)).

**Test.** `a_stray_among_numbers_or_dates_is_an_error_with_the_option_that_reads_it` in `load_inferred.rs`, which also follows each hint.

**Cost.** A file that was meant to have such a column as text needs its table made first.
