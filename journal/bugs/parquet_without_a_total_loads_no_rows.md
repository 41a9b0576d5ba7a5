# A Parquet file whose total is 0 gave no rows

State: mended
Class: lost
Found by: trials with other programs' files

**How it showed.** A file of an early parquet-rs was loaded as empty.

**Cause.** The library caps its batches at the footer's total.

**Fix.** The total is taken from the row groups, and the rows that are read must come to it.

**Test.** `load_parquet::the_row_groups_count_whatever_the_total_says`.
