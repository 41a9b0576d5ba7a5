# A recovery destroys all that follows a damaged record in the log that it goes on from

State: mended
Class: lost
Found by: a second reader

**How it showed.** A second reader found it in the code.

**Cause.** `commit_all` takes the first record that it cannot read for the torn end of the log, and cuts the file there.

**Fix.** What it cuts off is first saved beside the log, in a file that ends in `from-` and its offset.

**Test.** `what_follows_a_damaged_record_outlives_a_recovery`.

**Cost.** None.
