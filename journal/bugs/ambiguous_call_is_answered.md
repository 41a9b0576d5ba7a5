# With ov(date) and ov(float8), ov('20260101') is taken for a float

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL gives 42725.

**Cause.** `Definition::fit` (crates/language/src/bind/inline.rs) prefers float8 and timestamptz for a quoted literal whatever the categories of the candidates
are, and knows only `text` as a string.

**Fix.** None yet.

**Test.** `bugs/open/wrong/ambiguous_call_is_answered.py`, which is expected to fail.
