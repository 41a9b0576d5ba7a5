# A dead coordinator's bookings make an idle cluster refuse

State: mended
Class: faults
Found by: a tester who read the new code

**How it showed.** A node was killed with 60 scenarios under way. For 36 s the idle cluster then gave a lone scenario `53000`. It was never released.

**Cause.** A booking whose release is lost goes once a later scan overtakes it. None did, since all later ones were refused.

**Fix.** A booking is [a lease of 2 s](../lagging-holders.md), which its coordinator renews. That also covers releases that a cut has lost. The first fix let in one scan every 2 s to overtake them, which left long bookings standing.

**Test.** `bugs/timed/dead_coordinators_bookings_refuse_an_idle_cluster.py`, and `the_long_bookings_of_a_dead_coordinator_refuse_nobody` in the simulation.

**Cost.** A message to the gate for each two thirds of a second that a statement lasts.
