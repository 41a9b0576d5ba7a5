# A sweep is refused though its input moves an attribution two questions down

State: open
Class: refused
Found by: a tester (a model) of the fixes to sweeps, classes and the protocol

**How it showed.** It gets `42P02` if the question between them sets the same parameter. Version 0.4 refuses it too.

**Cause.** `Question::reach` (`session/src/questions.rs`) closes the parameters of inner attributions too.

**Fix.** None was tried. Put the statements into one question.

**Test.** `bugs/open/refused/sweep_over_a_nested_attribution_is_taken_for_unused.py`.

**Cost.** None.
