# `#>>` into a `json` that is within both limits (8 MB, 999 levels) keeps its core long after its timeout

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The client gets 57014, and the work goes on. If the value is a constant, the client gets no reply either.

**Cause.** Document::step (exact/src/nested/document.rs) finds each level's part by `written::parts`, which reads that whole part again, so a path costs its
length times the value's size. Neither it nor `Document::follow` has a `governor::checkpoint`.

**Fix.** None yet.

**Test.** `bugs/long/crash/path_into_deep_json_cannot_be_stopped.py`, which is expected to fail.
