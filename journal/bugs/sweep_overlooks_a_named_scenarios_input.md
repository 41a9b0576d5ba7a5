# A sweep says that nothing uses an input which its named scenario does use

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** It gets `42P02` if the `SELECT` reads the capture through `(COMPARE …)`, or if the input goes into a table that the next statement reads. Typed out, the statements are answered.

**Cause.** `with_inputs` in `capture/src/explore/mod.rs` counts a named scenario's statement only if the `SELECT` itself names its target.

**Fix.** None yet. Resolve a statement once, into a tree in which each question tells its captures and inputs.

**Way round.** Type the statements out.

**Test.** `bugs/open/refused/sweep_overlooks_a_named_scenarios_input.py`.

**Cost.** None.
