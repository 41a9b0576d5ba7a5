# A spreadsheet's last line of totals is loaded as a row under INFER, and every sum is doubled

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Only a notice tells, which drivers do not show. COPY succeeds, and the fees add up to 2,598.80 where the sheet says 1,299.40.

**Cause.** crates/load/src/delimited/totals.rs finds the line, and only remarks on it. Mended once the load is refused, with a hint that names the way on, or
the line is left out.

**Fix.** Under `INFER`, in every format, a line that about equals the sum of the others, and is called a total or is alone without a label, fails the load
(`load/src/totals.rs`). Leaving it out unasked would lose a row whenever the guess is wrong ([why](../strays-and-totals.md)).

**Test.** `a_line_of_totals_is_an_error_wherever_it_stands_and_in_every_format` in `load_inferred.rs`.

**Cost.** Under `INFER`, four columns of text are searched for labels in each file's first 1,048,576 rows.
