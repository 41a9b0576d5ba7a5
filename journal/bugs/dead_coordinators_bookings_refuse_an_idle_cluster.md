# A dead coordinator's bookings make an idle cluster refuse

State: mended
Class: faults
Found by: a tester who read the new code

**How it showed.** A node was killed with 60 scenarios under way. For 36 s the idle cluster then gave a lone scenario `53000`. It was never released.

**Cause.** A booking whose release is lost goes once a later scan overtakes it. None did, since all later ones were refused.

**Fix.** If no scan has come or gone for 2 s, the next is let in whatever the line. That also covers releases that a cut has lost, which to drop a dead process's bookings would not.

**Test.** `bugs/timed/dead_coordinators_bookings_refuse_an_idle_cluster.py`.

**Cost.** While a holder is silent, one more scan waits every 2 s.
