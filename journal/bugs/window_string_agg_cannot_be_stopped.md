# `string_agg` as a window function over NULLs could not be stopped

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** It ran for minutes after its client had `57014`.

**Cause.** Each row walked its whole frame, without a checkpoint.

**Fix.** There is one for each row, and neighbours with the same frame share one text.

**Test.** `governing::windows_over_text_and_over_nulls_need_little`.

**Cost.** None.
