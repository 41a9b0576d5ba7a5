# `COMPARE` does not take a number for a key that `DISTINCT` makes of a sum, or that a view's `WHAT IF` groups by

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** Both get `21000`, "two rows have the same key".

**Cause.** In `capture/src/grain`, `Grain::of` makes no key of a regrouped number without figures, and `Trace::rows` does not look into a question.

**Fix.** None yet. Each question should tell its grain to the statement around it, and `DISTINCT` always make keys.

**Way round.** Write `COMPARE BY (…)`.

**Test.** `bugs/open/refused/compare_misses_the_keys_of_distinct_and_questions.py`.

**Cost.** None.
