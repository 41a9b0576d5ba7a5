# Two losses while a voter retires or restarts destroy the catalog

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Just after a retiring voter was removed, two others were lost. Two of four never made a quorum again.

**Cause.** The leader removed first and added afterwards. It did so for every restarted voter too.

**Fix.** `voters/succession.rs` adds, promotes, and only then removes, and a retiring node does not exit before that. A new etcd used to call
on every member and wait 10 s for each silent one, which is why those had to go first; the node now writes the learner's empty log itself,
so etcd calls on nobody.

A voter that merely restarted is not removed at all. It returns on its own log, once a quorum of the others is caught up and their history
is known to contain that log. Only one whose log is of no use is removed before its own node learns again, since etcd has one member for
each address.

**Test.** The tests of `voters/succession.rs`, and `a_voter_that_restarts_keeps_its_seat`.

**Cost.** For a moment there are six voters. We now write three records of etcd's log format, which we only read before. A restart no longer
gives a voter a fresh database.
