# The `detail` of `WHY NOT` shows the internal form of a call

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** It had `dbl("as defined"('dbl(q numeric) RETURNS numeric', q * 2), id)` for `dbl(id)`.

**Cause.** An operator's name was cleaned of what is written in for the binder, and its subject was not.

**Fix.** One function, `as_shown`, prints the subjects and the spellings, for `trace()` too.

**Test.** `golden/stored_calls_keep_their_functions.slt`.

**Cost.** None.
