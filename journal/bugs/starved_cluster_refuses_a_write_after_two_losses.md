# On a starved machine, a write just after the loss of two voters was refused

State: open
Class: faults

**How it showed.** `cluster::two_voters_at_a_time_are_lost_for_good_and_replaced` failed once at 17f28e6, with `WI002`
for too few voters. Other checks had the load average at several hundred on 32 cores. Version 0.1 did the same once, at
800.

**Cause.** Not proved, since the nodes' logs were not kept. A write waits 10 s for a leader, and 25 s more for a fourth
voter, however much progress is made. With the machine nearly idle, three such writes took 9, 19 and 12 s, and in
version 0.2 they took 9, 17 and 11.

**Fix.** None has been tried. The wait could go by time without progress.

**Test.** That test, on a starved machine. It has no script.

**Cost.** None.
