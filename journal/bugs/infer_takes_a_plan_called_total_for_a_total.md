# COPY … INFER refuses sound files in which some text has a word such as "Total" or "sum", and any column of numbers happens to fit. 0.6 loads them

State: mended
Class: refused
Found by: a tester of the fixes of loads (a model)

**How it showed.** Of 500 customers, every other one has the plan "Total Unlimited". It says that row 500 is a total of column "id", and "Remove that line". So
it is with two plans of 24 months each, with a flag that one other row has, and with one row without a name that has 2 tickets where two others have 1.

**Cause.** 50f79562. crates/load/src/totals.rs, `total`: one fitting column suffices though the others contradict it, one item suffices, and
`is_about(called.total, items)` holds whenever half the rows have the word.

**Fix.** A label that only has the word, or is blank, needs two items, and none of the line's other numbers may tell against it
([why](../strays-and-totals.md)).

**Test.** `a_word_or_a_blank_is_no_total_if_another_number_tells_against_it` in `load_inferred.rs`.

**Cost.** None.
