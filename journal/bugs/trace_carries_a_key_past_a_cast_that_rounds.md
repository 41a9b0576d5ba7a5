# `trace()` found no rows for a key that the join casts to `real`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** It compared the `numeric` 0.1 with the `real` 0.1. No release had this.

**Cause.** [The mend for keys of two types](trace_does_not_carry_a_key_of_another_type.md) took any cast to the common type for a widening.

**Fix.** A cast to a float stays, unless that holds all the values.

**Test.** `golden/trace_finds_dropped_partners.slt`.

**Cost.** None.
