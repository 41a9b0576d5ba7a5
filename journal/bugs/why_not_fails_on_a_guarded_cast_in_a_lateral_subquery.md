# WHY NOT gets 22P02 for a cast in a lateral subquery that WHERE guards, though the capture answers

State: open
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 explains the row.

**Cause.** by reading, Switches::inner_join (bind/relax.rs) now makes it a left join, whose right side is computed before conditions with switches. padded.rs
spares only a lone series.

**Fix.** None yet.

**Test.** `bugs/open/refused/why_not_fails_on_a_guarded_cast_in_a_lateral_subquery.py`, which is expected to fail.
