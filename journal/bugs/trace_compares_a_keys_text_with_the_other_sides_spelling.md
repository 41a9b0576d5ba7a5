# `trace()` found no rows for a row whose key was a number's text

State: mended
Class: wrong
Found by: a tester (a model) of the mends to `trace()`

**How it showed.** With the key `band::text`, and 1.5 joined to 1.50, it counted nothing for a row that was there.

**Cause.** [The mend that carries keys across a join](trace_carries_only_some_keys_across_a_join.md) looked through any cast. No release had this.

**Fix.** A condition that tells equal values apart stays on its side.

**Test.** `lost_spelling` in `golden/trace_finds_lost_rows.slt`.

**Cost.** None.
