# A sweep of many points gave no notice of a mistyped number

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** Plan 21, a slip for 12, showed the baseline without a word, from eight points on.

**Cause.** Of points that share a pass, only those with different texts were tried for their notices.

**Fix.** So are up to 256 that differ in an input which a condition has under `=` or `IN`.

**Test.** `questions::a_sweep_of_many_points_tells_of_a_mistyped_number`.

**Cost.** The scenario is bound once more for each of those. No validation query is run for them.
