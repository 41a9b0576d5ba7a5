# A shuffle can take ten seconds to notice a fault

State: open
Class: faults
Found by: the promise check

**How it showed.** Any that no analyst waits for takes that long. So does a scenario's after four failed attempts, or with a cut link among over 48 nodes. The exception (E25) was written down after such waits, and the judge still allows a scenario only two seconds.

**Cause.** Only [the first attempts of scenarios and small queries](../../docs/limits.md#shuffles) watch their nodes closely. The others wait for ordinary timeouts.

**Fix.** In part. Among at most 48 nodes, any shuffle's first two failed attempts now end once a node has been silent for as long as it had answered (`Peers::lasting_silence`). A query of 0.3 s then took 1.9 s beside a paused node.
Cut links, stalled disks and later attempts are as before. To watch those in every attempt was not tried: it takes a synced probe ten times a second on disks that a load keeps busy, and some attempt must be patient, or a busy cluster would finish none.

**Way round.** Join and group on the distribution key.

**Test.** `bugs/open/faults/shuffle_takes_ten_seconds_to_notice_a_fault.py`, which cuts a link. `a_silent_node_is_waited_for_about_as_long_as_the_work_that_needs_it_has_run` in `simulation/gathering.rs` holds what is mended.

**Cost.** A node that answers no ping for a second may cost a young round, twice at most in one shuffle.
