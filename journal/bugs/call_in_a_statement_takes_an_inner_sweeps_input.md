# A `what_if()` in a statement took the input of a sweep further in

State: mended
Class: wrong
Found by: a reading (by a model) of how questions are asked

**How it showed.** The statement read `$x` through the call's string. Beside a question that sweeps its own `$x`, it got 3 where the outer point was 7.

**Cause.** A statement takes its inputs' values along into a question. The statements of its calls did not.

**Fix.** They get the values of the statement that reads them (`Asker::inputs`).

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** None.
