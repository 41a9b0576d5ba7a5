# A grantee may not scale a fee whose median stands beside a `count(DISTINCT id)`

State: mended
Class: refused
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** `SET fee = fee * 1.1` got `42501`. No release had this.

**Cause.** [The new rule](../what-makes-a-key.md) had the median's order meet the argument of every `DISTINCT` in its aggregate.

**Fix.** It meets the groups' keys, and the arguments that it has a part in.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
