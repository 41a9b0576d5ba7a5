# A rerun of long rows did not shrink its waves

State: mended
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** An undeclared scenario over a million rows with long notes got `53200`, though the plain query streamed them.

**Cause.** Only a plain query made its waves smaller, since a scenario was presumed to have other plans. A rerun has none.

**Fix.** Any answer on the table executor has waves that shrink.

**Test.** `factorised::an_answer_that_does_not_fit_the_node_is_streamed`.

**Cost.** A wave that does not fit is run again.
