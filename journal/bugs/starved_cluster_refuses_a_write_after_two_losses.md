# On a starved machine, a write just after the loss of two voters was refused

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `cluster::two_voters_at_a_time_are_lost_for_good_and_replaced` failed once at 17f28e6, with `WI002`
for too few voters. Other checks had the load average at several hundred on 32 cores. Version 0.1 did the same once, at
800.

**Cause.** Not proved, since the nodes' logs were not kept. A write waits 10 s for a leader, and 25 s more for a fourth
voter, however much progress is made. With the machine nearly idle, three such writes took 9, 19 and 12 s, and in
version 0.2 they took 9, 17 and 11.

**Fix.** The 25 s now begin anew whenever a member is added, promoted or removed, up to 40 s beyond the `unreachable_timeout`, so that
a statement still has its reply within a minute. The wait for a leader is the `unreachable_timeout`, as documented: an election shows no
progress before it ends. A machine that is starved enough can still outlast either.

**Test.** `a_change_waits_for_voters_while_their_replacement_makes_progress_but_not_for_a_minute`, in the simulation.

**Cost.** While learners fail one after another, a write is refused after 50 s and not 28.
