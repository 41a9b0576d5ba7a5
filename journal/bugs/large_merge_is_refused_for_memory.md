# A `MERGE` of 600,000 short rows gets `53200` on 512 MiB

State: mended
Class: refused
Found by: a tester (a model) as a lead, and then a developer

**How it showed.** It is refused at once, and changes nothing. The manual allowed four million rows.

**Cause.** The pairs that it matches become lookups in its plans. They are held as single values, which with their copies take about 800 bytes a pair, and must fit a quarter of the memory.

**Fix.** After that error the pairs are read again, held as vectors, and carried out in lots by a hash of their key (`session/src/lots.rs`). Rows have no identity, so a later lot could meet a row that an earlier one has changed.
Each lot therefore only takes its rows out of the table, and what becomes of them is added after the last. An `UPDATE` or `DELETE` that reads other tables goes the same way. A scenario's statements do not.
A tester (a model) found that the vectors were counted beside their gathered source, so that only half as many fitted. They are now counted once that has gone.

**Test.** `limits::a_change_whose_lookups_do_not_fit_goes_in_lots_and_meets_no_row_twice` and `limits::the_new_values_of_a_change_may_take_over_half_of_the_memory_for_results` in `session`.

**Cost.** None for what fitted. Each lot reads the table again, and may write its files again.
