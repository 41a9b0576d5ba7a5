# A sweep's input did not set a parameter of a capture in a question

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** `SWEEP $free … SELECT * FROM (COMPARE SELECT total FROM revenue) c` left `$free` at its default, or was refused as using no input.

**Cause.** `with_inputs` looked for parameters only in the captures that the `SELECT` itself named.

**Fix.** Each question tells its `Reach`: the captures and tables that it reads at any depth, and the inputs. See [the design](../questions-in-questions.md).

**Test.** `questions::an_input_sets_the_parameter_of_a_capture_in_a_question`.

**Cost.** A sweep resolves each of its questions once more, before its first point.
