# Two rows for a table of 1,500 columns took 1.7 GiB

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** The node went past `--memory-mib` within 50 ms.

**Cause.** The Parquet writer of each integer column takes a megabyte, and all were made at once.

**Fix.** `load/src/segment.rs` writes one column at a time.

**Test.** `bugs/mended/wide_insert_passes_memory_limit.py`.

**Cost.** None.
