# `trace()` lost a missing group whose key was a float or a plain numeric

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** March was missing from a report by `date_part`, and it gave 0 and 0.

**Cause.** Such a key is shown through a `min` of its spellings, so a condition on it passed for one on an aggregate, which only existing groups meet.

**Fix.** The condition is turned to the key itself (`spelled_keys`).

**Test.** `golden/trace_finds_lost_rows.slt`.

**Cost.** None.
