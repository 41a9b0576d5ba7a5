# Large questions in a scenario's statements are asked again and again, until it is refused

State: mended
Class: refused
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Ten statements whose questions pass 1 MiB get `53400`, which version 0.4 gives at any size. A sweep of two captures takes 3.2 s, where 0.4 takes 0.28 s.

**Cause.** `Scope::ask` keeps no answer above `KEPT_BYTES_MAX`.

**Fix.** A database holds large rows until it has taken all its statements in, and hands them to the later questions. An exploration keeps them for further captures while all fit in a quarter of the memory for results.

**Test.** `questions::a_row_of_large_questions_does_not_nest`.

**Cost.** The questions of one capture's statements are in memory together, as in 0.4. A larger one than that quarter is still asked at each point for a second capture.
