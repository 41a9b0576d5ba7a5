# A function in the string of `what_if()` in a view goes over to a later overload

State: mended
Class: wrong
Found by: a tester (a model), after [the same was mended for questions](named_scenario_takes_a_later_overload.md)

**How it showed.** A view over `what_if('k', 'UPDATE t SET v = raised(v)')` gave 600 for 6 once `raised(integer)` was made beside `raised(numeric)`. It was never released.

**Cause.** A stored text's calls are given their definitions as it is written out. Those in a string are not, since the string is bound anew at each reading.

**Fix.** A view or a named scenario is refused with `0A000` if such a string calls anything that is not built in. The first fix refused only names that a function had then, and a second tester made the function afterwards. The same question in parentheses keeps its functions. To write the definitions into the strings would answer it, and was not tried.

**Test.** `golden/stored_calls_keep_their_functions.slt`.

**Cost.** That refusal. `sources` has no form without strings, but its string may name a scenario that calls the function.
