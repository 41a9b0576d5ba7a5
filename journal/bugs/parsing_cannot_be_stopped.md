# A long statement kept a core busy for minutes, and could not be stopped

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** With 190,000 unclosed questions, or 110,000 named windows. Many statements in a text that is not ASCII did the same.

**Cause.** Each looked through all the others.

**Fix.** All three take linear time.

**Test.** `hostile::long_statements_take_time_in_proportion_to_their_length`.

**Cost.** None.
