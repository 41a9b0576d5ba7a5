# An inferred scale rounded the next file

State: mended
Class: wrong
Found by: a second reader

**How it showed.** A file with `9.9` gave `numeric(18,1)` under `INFER`. The same statement then stored the next day's `9.99` as `10.0`.

**Cause.** The scale was that of the values seen so far, though nobody had chosen it.

**Fix.** A fraction in text gives a plain `numeric`. Whoever wants the speed of a fixed scale creates the table.

**Test.** `load_inferred::an_inferred_column_rounds_nothing_in_a_later_file`.
