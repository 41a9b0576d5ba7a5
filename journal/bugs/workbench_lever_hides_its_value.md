# After a refresh, a lever read "as is" while its value still applied

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** A discount was set to 0.5. Once a refresh had changed the least discount, the lever became a slider at "as is", and typing there changed nothing.

**Cause.** The data decided whether a lever was a percentage, a step kept a value of each kind, and the statement preferred the outright one.

**Fix.** A lever that has a value stays of that kind, and setting one kind clears the other (`isProportional`).

**Test.** `test_a_lever_keeps_showing_its_value_when_the_data_changes` in `clients/workbench.py`.

**Cost.** None.
