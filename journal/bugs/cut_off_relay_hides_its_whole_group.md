# A relay that could not reach its placement group made the whole group seem down

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Health counted twelve nodes as down, and their statements could not be stopped.

**Cause.** A relay's word that a node is silent was believed.

**Fix.** Such a node is asked again directly, unless the asker already suspects it.

**Test.** `simulation::gathering::relays_that_cannot_reach_their_group_hide_none_of_it`.

**Cost.** The first broadcast after a node of another group dies waits for its silence twice.
