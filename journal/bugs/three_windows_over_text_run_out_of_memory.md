# Three windows over a small table with text were refused for memory

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** 300,000 rows got `53200` on a node that used a tenth of its 3,000 MiB.

**Cause.** A sort counts all the text that each batch keeps alive, and each slice of a window's partition kept all of it.

**Fix.** Batches are compacted before any sort that keeps them.

**Test.** `governing::windows_over_text_and_over_nulls_need_little`.

**Cost.** Text that is a small part of its buffers is copied once more before a sort.
