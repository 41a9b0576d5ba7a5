# After a restart of all nodes, two that are short of disk keep the catalog down

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Three voters had good disks and whole logs, and no node served.

**Cause.** A voter without room took one of the three places, and never started.

**Fix.** It says that it lacks room, and its place goes to the next. It is waited for, like a silent one, only if its log is the best. And a
voter that has its log needs room for one more file, not two, towards which the file that etcd had allocated ahead counts.

**Test.** `a_voter_without_room_passes_its_place_on`.

**Cost.** None.
