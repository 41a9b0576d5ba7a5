# A capture with a long answer could not be read

State: mended
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** 190 MB of rows on a node of 512 MiB got `53200`, though the plain query streamed them.

**Cause.** The term executor gathers all shards' rows at once, and each attempt chose it again.

**Fix.** After that error a last attempt goes to the table executor, whose waves shrink until they fit.

**Test.** `factorised::an_answer_that_does_not_fit_the_node_is_streamed`.

**Cost.** Such a statement is begun two or three times, as is one that cannot fit at all.
