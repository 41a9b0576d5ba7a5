# Large questions in a scenario's statements are asked again and again, until it is refused

State: open
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Ten statements whose questions pass 1 MiB get `53400`, which version 0.4 gives at any size. A sweep of two captures takes 3.2 s, where 0.4 takes 0.28 s.

**Cause.** `Scope::ask` keeps no answer above `KEPT_BYTES_MAX`.

**Fix.** None was tried.

**Test.** `bugs/open/refused/large_questions_are_asked_again_until_the_scenario_is_refused.py`.

**Cost.** None.
