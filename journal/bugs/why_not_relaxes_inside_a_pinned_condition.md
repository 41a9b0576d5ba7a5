# `WHY NOT` relaxed inside a pinned condition

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** `EXISTS (SELECT 1 FROM consents k WHERE k.id = c.id)` was pinned. An explanation dropped its inner `WHERE`, which lets everybody through.

**Cause.** Only the conjunct's own switch was withheld. Those inside it had been given theirs already.

**Fix.** No operator gets a switch while a pinned conjunct is being bound.

**Test.** `golden/why_not_says_only_what_holds.slt`.

**Cost.** A capture of format 2 with such switches answers `WHY NOT` by reruns until it is refreshed.
