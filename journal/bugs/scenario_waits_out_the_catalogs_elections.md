# A scenario on a capture that is being changed waits over 2 s if the catalog needs two elections

State: open
Class: faults

**How it showed.** On seven nodes the catalog's leader is paused in the midst of a commit, and its successor as soon as it leads. Scenarios on that
capture waited 2.5 and 2.8 s. A split vote would do the same with one leader lost.

**Cause.** A node that has been warned of a change must ask the catalog whether it is enacted, and an election begins only after 1 to 2 s of silence.

**Fix.** None yet. The wait for a leader cannot be skipped. The two lost nodes may have enacted the change and shown it, and then the old value is wrong.
Or one of them may be alive and unwarned behind a cut, and then the new value is wrong. The reader sees the same in both cases. Only the voters' logs tell which, and only a
leader can say what in them counts. Nor has the number of split votes a bound, since the voters draw their timeouts at random.

But no proof says that an election must take so long. *Tried:* etcd with `--election-timeout=400 --heartbeat-interval=50`. The script's waits were then 0.8 to 1.2 s in 13 trials, and
an idle cluster on a busy machine kept its leader for 30 s. It is not adopted, since a leader that stalls for 0.4 s, as on a slow `fsync`, would then be unseated, and every
election stops all commits. That has yet to be measured under load and with the promise check.

**Test.** `bugs/open/faults/scenario_waits_out_the_catalogs_elections.py`.

**Cost.** None.
