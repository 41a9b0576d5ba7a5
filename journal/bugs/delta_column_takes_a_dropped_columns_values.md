# A new column of a Delta table shows the values of a dropped one, whose name differs only by a hyphen for an underscore

State: open
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** A table had `unit-price` and `unit_price`, and dropped the first. In old files, where Delta has NULL for the second, we read the first's values. A column that we leave out for its type can stand in likewise.

**Cause.** `Columns::candidates` in `lake/src/columns.rs` falls back on the loose matching of names that plain folders need.

**Fix.** None yet. Match a Delta column only by its physical name or id.

**Way round.** Rewrite the old files in the lake.

**Test.** `bugs/open/wrong/delta_column_takes_a_dropped_columns_values.py`.

**Cost.** None.
