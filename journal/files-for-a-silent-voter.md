# Files are kept for a silent voter

**The problem.** An operator can recover the catalog from any voter's log, and later keep that side. The other side sees only voters that seem dead, and
[deleted files which the kept side names](bugs/giving_a_side_up_loses_files_that_it_had_replaced.md).

| Option | Why, or why not |
|---|---|
| `--give-up` first lists what it would leave unreadable | The rows are gone by then. Not built. |
| Keep everything while a voter is down | It has no bound, and every node caches a record of each replaced version. Not built. |
| Keep files only while three or more nodes are away | One voter's log is enough for a recovery, and the smaller side lacks the most files. Not built. |
| Keep what had a name when the voter fell silent | Chosen. It is at most what the cluster stored then. |

The recovered side already did the same for the nodes that it had not heard from, so both now make a `Parting` (`cluster/src/control/parting.rs`). The controller holds those manifests as a reader would.
That gives their files three copies again, so that no disk has a file which is neither repaired nor collected.

A voter counts by its seat, since one that has just restarted does not vote yet.

A held manifest of which no node has a copy stops all collection, as a named one does, until the voter is retired. That takes three losses.

No parting is stored. A new controller finds the voter silent anew, and so also keeps what has been named since.

**What goes first.** A cluster cannot tell a cut from a death, and two promises hold beside a dead voter. A `PURGE` erases, and a drop makes room on full disks. So a purge lets go of all that is kept by then, [but for other tables' versions](bugs/purge_on_a_given_up_side_frees_other_tables_files.md), and nothing is kept
while half of the nodes have under 1 GiB to spare, or too few have that for a write's copies. To keep the files then would break those promises after any single loss, for the sake of a recovery that the manual warns against.
