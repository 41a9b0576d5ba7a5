# WHY NOT under a scenario that is not declared got WI001, though the same WHAT IF was rerun

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** The pinned versions were there.

**Cause.** The search ran only over terms.

**Fix.** It also runs over the pinned tables, with the scenario applied.

**Test.** `crates/whatif/tests/golden/why_not_by_reruns.slt`.

**Cost.** Each set of operators that such a search tries is a rerun.
