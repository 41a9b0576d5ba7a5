# `INFER` takes two long names for one

State: open
Class: refused
Found by: a tester (a model) of 0.5

**How it shows.** A file whose header has two names that agree in their first 63 bytes gets `42701`, "more than once". The error does not say that the names were cut.

**Cause.** The names are cut before duplicates are sought.

**Fix.** None has been tried. The error should name the limit.

**Way round.** Create the table with short names, and load by place.

**Test.** `bugs/open/refused/two_long_names_are_taken_for_one.py`.
