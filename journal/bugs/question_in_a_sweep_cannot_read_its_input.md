# A question inside a sweep cannot read the sweep's input, nor follow a statement that does

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** The input inside `(COMPARE …)` gets `42P02`. A question in a statement after one that uses it gets `WI001`. Each point is answered when written out.

**Cause.** In `session/src/dispatch.rs`, `describe_inner` binds a repeated question at no point, and a statement's question runs once, before any point.

**Fix.** None yet. Run a question where it is read, with the outer inputs as literals.

**Way round.** Ask for each point by itself.

**Test.** `bugs/open/refused/question_in_a_sweep_cannot_read_its_input.py`.

**Cost.** None.
