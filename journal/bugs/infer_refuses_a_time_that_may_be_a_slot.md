# `INFER` refuses `22:00-05:00` for a `timestamptz`

State: open
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** The column was inferred from `10:00+01:00`. Version 0.4 loads it. So it does `10:00-05:00`, `+1.25` and `1e+23`, which were refused too.

**Cause.** [The test of later values](infer_still_changes_a_later_files_texts.md) takes it for a slot, as one of a night could be.

**Fix.** The two numbers are mended, and so is a morning's time that as a slot would end before it starts. `22:00-06:00` and `02:00-05:00` are still refused: nothing in them tells a time from a slot.
To load them would bring back [a wrong value](infer_still_changes_a_later_files_texts.md). Leave `INFER` out, or write the seconds.

**Test.** `bugs/open/refused/infer_refuses_a_time_that_may_be_a_slot.py`. `load_inferred::a_later_value_that_an_inferred_type_would_change_is_refused` has what is mended.

**Cost.** None.
