# A question in a sweep could not read the sweep's input

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** `42P02` with the input in the question, and `WI001` with a question in a statement after one that read it.

**Cause.** Questions were described at no point, and a statement's was run before there was one.

**Fix.** A question is described at one point for each choice of the inputs' types, and asked at each point.

**Test.** `questions::each_point_equals_its_scenario_written_out`.

**Cost.** The numeric columns of a question that reads an input are described without a scale.
