# A scenario waited 0.4 s past an election if its node took the new leader for the old one

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `bugs/timed/scenario_waits_for_the_catalogs_new_leader.py` once waited 2.012 s. With etcd's elections logged, 30 of 33 trials were answered
within 0.15 s of the election. The other three took 0.41 to 0.43 s, and one of them 2.03 s in all.

**Cause.** etcd's status has the term of the last entry that it has applied. So a new leader says that it leads in the *old* term until its first entry is committed,
which took 5 ms here, and takes longer on a slow disk. A node that asked just then took it for the old leader, and searched again only after 0.4 s.

**Fix.** A voter that did not lead when the search began, and now does, counts as new whatever its term (`etcd/election.rs`).
In 30 more trials, at a load average of 200, every answer came within 0.14 s of the election.

That script can still wait over 2 s, since [one election can take that long](scenario_waits_out_the_catalogs_elections.md).

**Test.** `a_leader_that_has_applied_nothing_of_its_term_is_not_taken_for_the_old_one`.

**Cost.** An old leader whose first answer fails is taken for new too. It is sent the overdue transaction once more, which then waits for the voters in turn.
