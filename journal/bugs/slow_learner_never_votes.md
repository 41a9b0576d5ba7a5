# A voter that needs over 20 s to catch up is begun again for ever

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Behind a slow link a restarted node never voted again.

**Cause.** The limit was on the whole time, and a restart threw a good log away.

**Fix.** A learner is given up after 20 s in which it has stored nothing, or after half an hour. A restarted voter keeps its log.

**Test.** `a_learner_is_given_up_only_when_it_stores_nothing_more`.

**Cost.** None.
