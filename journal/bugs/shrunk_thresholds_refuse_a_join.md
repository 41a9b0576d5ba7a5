# A large join was refused for memory under `shrink_thresholds`

State: mended
Class: refused
Found by: the promise check

**How it showed.** A join of 300,000 rows with text got `53200` under `SET shrink_thresholds = 1000`, and was answered without it.

**Cause.** Batches shrank to 16 rows however large the table. The likely rest, from reading: a sort counts the text that its
batches share once for each. Compacting or joining the sort's input did not help.

**Fix.** A source is cut into at most 128 shrunk batches, so tables of up to 2,048 rows are cut as finely as before.
The first fix went by the statistics, which a random test makes up, and a second reader saw that this left that test with large batches.

**Test.** `governing::shrunk_thresholds_do_not_have_a_large_join_refused`.

**Cost.** Tests that shrink the thresholds over larger tables cross fewer boundaries of batches.
