# `whatif cluster recover` through a minority that is merely cut off takes back what the living majority acknowledged

State: open
Class: lost

**How it showed.** Two voters of seven nodes were cut off and recovered. The other five acknowledged a row, and served the
table without it once the cut had healed.

**Cause.** A voter yields to a higher epoch, even if it has seen changes after the log from which that epoch began. Nothing
can check that the others are off, as docs/operating.md asks.

**Fix.** None yet. Untried: a voter that has seen such a change stops as a rival instead of yielding.

**Test.** `bugs/open/lost/recover_through_a_cut_off_minority_wins.py`.

**Cost.** None.
