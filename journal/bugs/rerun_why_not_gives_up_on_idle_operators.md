# Under a scenario that is not declared, `WHY NOT` gives `53400` where only one operator can affect the row

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** A query has one filter that matters, and twenty that drop no row. Under a declared scenario the verdict comes at once.

**Cause.** `Trials::prepare` in `capture/src/why_not/trials.rs` suspects every operator when the inquiry reads tables.

**Fix.** None yet. Rule out the operators that hold back no row, as it does on terms.

**Way round.** Declare the scenario.

**Test.** `bugs/open/refused/rerun_why_not_gives_up_on_idle_operators.py`.

**Cost.** None.
