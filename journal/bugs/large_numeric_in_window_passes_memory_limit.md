# A window that gave one very long number to every row took the node to many times its memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `max(…1e131000…) OVER ()` over 100,000 rows ended the node.

**Cause.** The number was copied for each row, in a loop without a checkpoint.

**Fix.** Copying a long number is itself a checkpoint, in whichever loop. Such a statement fails with `53200`.

**Test.** `governing::one_long_value_for_many_rows_does_not_pass_the_limit`.

**Cost.** None.
