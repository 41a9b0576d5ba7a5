# COPY … INFER loads a line that says Total and has the exact sum, with no error or notice, if a line such as Average follows

State: mended
Class: wrong
Found by: a tester of the fixes of loads (a model)

**How it showed.** So does 0.6. Fees of 90 sum to 210. A ROLLUP's export (blank labels) is tripled, also without a notice. `Total` in the third column of text
gets only a notice.

**Cause.** crates/load/src/totals.rs compares a called line with all other rows and never with those above it, wants an unlabelled one to be alone, and looks
for labels in two columns.

**Fix.** A summary is also compared with the lines above it, and subtotals count if all of them add up ([why](../strays-and-totals.md)).

**Test.** `a_line_of_totals_is_an_error_wherever_it_stands_and_in_every_format` in `load_inferred.rs`.

**Cost.** Under `INFER`, a file's first 1,048,576 rows are added up one by one.
