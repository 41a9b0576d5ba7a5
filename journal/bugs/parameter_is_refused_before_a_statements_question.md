# `SET $p` was refused before a statement whose question reads no capture with `$p`

State: mended
Class: refused
Found by: `random_questions`, seed 1036

**How it showed.** `WI001`, "no capture that is asked has a parameter", though the `SELECT` asked one. So it was beside a question in `FROM`, or if only a question read that capture.

**Cause.** The question is asked under the earlier statements, and checked them as if they were its own.

**Fix.** The statement that has the `SET` checks it once, against all captures that it or its questions read (`check_parameters` in `session/src/questions.rs`).

**Test.** `golden/parameter_before_a_question.slt`.

**Cost.** None.
