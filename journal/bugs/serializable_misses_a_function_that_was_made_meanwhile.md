# A `SERIALIZABLE` writer commits the value of a function, though an overload that fits better was made meanwhile

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** One transaction bills by `fee(3)`. Another sees no bill yet, makes `fee(integer)` or a `fee` earlier in the path, and commits. The first commits its bill at the old fee, which no serial order gives.

**Cause.** Overloads are found by listing the names with a prefix, and only those that were found were noted as read.

**Fix.** The prefix is noted, also by the search path. At the commit, each name that has it must be as it was.

**Test.** `uses.rs` (`a_serializable_call_has_read_which_functions_it_could_mean`).

**Cost.** The commit of such a transaction is decided again if any name changes at that instant, as it is after a listing. Only a changed overload makes it fail.
