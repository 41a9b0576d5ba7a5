# A timeout of 187 ms came after 7.3 s, at a commit while two of seven nodes were down

State: open
Class: faults
Found by: a record of seven nodes under faults, with seed 100534

**How it showed.** A serializable `INSERT` was answered, and its `COMMIT` got `57014` when the two nodes were back. The machine was crowded. The same seed passed on a quiet one.

**Cause.** Not shown. It is probably what [an earlier fix](commit_outlasts_its_timeout_while_voters_are_short.md) left: a swap that has been sent cannot be stopped.

**Fix.** None yet.

**Test.** None, since it has not been repeated.
