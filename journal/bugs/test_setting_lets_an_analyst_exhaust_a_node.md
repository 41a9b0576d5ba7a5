# A small table that was written under `shrink_thresholds` took a node's memory when it was read

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** A `sum` over 300,000 integers took 8 GB.

**Cause.** The file had 18,750 row groups, and the scan made for each a list of all.

**Fix.** A file is written with some 256 row groups at most, and any file is read in at most 64 morsels.

**Test.** `governing::a_table_that_was_written_with_shrunk_thresholds_is_read_in_little_memory`.

**Cost.** None.
