# A founding that is interrupted never goes on

State: mended
Class: faults
Found by: a tester who had not written the code

**How it showed.** The first seed, or every node, was killed while the first voters were being added. All returned, and the log asked for
`whatif cluster recover` because of missing nodes, of which it named none. No release had this.

**Cause.** A founder with neither a log nor a map looks like a wiped node, so the [proof](../cold-start.md) failed.

**Fix.** A voter needs no proof once all founders have called on it, and none has heard of a map.

**Test.** `resume::a_founding_that_was_interrupted_goes_on`, `bugs/mended/clusters/interrupted_founding_waits_for_an_operator.py`.
