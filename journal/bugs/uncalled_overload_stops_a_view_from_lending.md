# A granted view is refused beside a scenario, because an overload that it does not call reads the scenario's table

State: mended
Class: refused
Found by: a tester (a model) of the change to rights

**How it showed.** The view calls `twice(integer)`, which reads nothing. Once `twice(date)` read a table, a scenario on that table got `42501` for the view's own. It was never released.

**Cause.** A view is varied by all that is below it, and it was written out with every candidate of its calls.

**Fix.** [A call means one function](../a-call-means-one-function.md), so the other overloads are no uses of the view.

**Test.** `overloads.rs` holds a view to its one function. No test has this very scenario.

**Cost.** A view of 0.6 is still refused so, until it is made again.
