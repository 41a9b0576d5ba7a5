# Under a scenario that is not declared, `WHY NOT` gives `53400` where only one operator can affect the row

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** A query has one filter that matters, and twenty that drop no row. Under a declared scenario the verdict comes at once.

**Cause.** `Trials::prepare` in `capture/src/why_not/trials.rs` suspects every operator when the inquiry reads tables.

**Fix.** It first asks of each conjunct whether it holds back any row in question, whichever others are relaxed. One that can fail stays a suspect.

**Test.** `golden/why_not_reruns_past_idle_operators.slt`.

**Cost.** One more run for each operator, in a search by reruns.
