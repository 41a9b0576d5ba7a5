# The first WHY NOT about one account cost seven reruns

State: mended
Class: slow
Found by: the testers of version 0.5

**How it showed.** A bill divides by `next_month - month`. The query took 0.06 s, and the first question about one account 0.39 and 0.49 s.

**Cause.** Only the rows in question are read if no other can fail. That went by each column's range, in which the difference can be zero.

**Fix.** Where that proof fails, the range of each difference of two columns of one scan is measured, once for each version, and the proof is tried again. The question then took 0.022 and 0.020 s.
Other expressions whose range is narrower than their columns show still cost a whole run.

**Test.** `bugs/timed/first_why_not_costs_ten_reruns.py`. There is no deterministic one.

**Cost.** Up to four scans of two columns, in a first question that would otherwise have run the whole query.
