# `cluster recover` ends while one more loss would stop the catalog again

State: mended
Class: faults
Found by: the promise check, seed 940004

**How it showed.** In `clone_races_its_original`, the operator recovered the catalog, and wiped the cloned node once the command had ended. The catalog stopped, and asked for another recovery. Nothing was lost.

**Cause.** A recovered catalog has one voter, and adds the others in turn. The command ended when there were two, of which the clone was one.

**Fix.** It waits, for up to a minute, until as many nodes vote as are up, or as are wanted. If they do not, it says so. A loss while it runs can still take a second recovery: etcd cannot go from one voter to three in a step.

**Test.** `voters::an_operator_recovers_the_catalog_from_three_lost_voters`.

**Cost.** The command takes some seconds longer.
