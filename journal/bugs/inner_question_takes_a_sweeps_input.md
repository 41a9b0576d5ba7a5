# A sweep's statements took the values of an inner question's input

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A view sought the `$factor` that breaks even. Under a sweep with a `$factor` of its own, the sweep's statements got the view's values.

**Cause.** The outer statements were bound again inside the question, where the innermost input of a name counted.

**Fix.** A statement takes its inputs' values along when it is put under a question (`WhatIf::at`), and is bound at those.

**Test.** `questions::each_point_equals_its_scenario_written_out`.

**Cost.** A copy of the statements for each question at each point.
