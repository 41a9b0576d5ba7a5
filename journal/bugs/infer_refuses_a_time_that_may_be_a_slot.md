# `INFER` refuses `10:00-05:00` for a `timestamptz`

State: open
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** The column was inferred from `10:00+01:00`. Version 0.4 loads it. So it does `+1.25` and `1e+23`, which were refused too.

**Cause.** [The test of later values](infer_still_changes_a_later_files_texts.md) takes it for a slot, as one of a night could be.

**Fix.** The two numbers are mended. For the time, leave `INFER` out, or write its seconds.

**Test.** `bugs/open/refused/infer_refuses_a_time_that_may_be_a_slot.py`.

**Cost.** None.
