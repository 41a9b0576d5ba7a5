# A shuffle can take ten seconds to notice a fault

State: mended
Class: faults
Found by: the promise check

**How it showed.** Any that no analyst waits for takes that long. So does a scenario's after four failed attempts, or with a cut link among over 48 nodes. The exception (E25) was written down after such waits, and the judge still allows a scenario only two seconds.

**Cause.** Only [the first attempts of scenarios and small queries](../../docs/limits.md#shuffles) watch their nodes closely. The others wait for ordinary timeouts.

**Fix.** Among at most 48 nodes, any shuffle's first two failed attempts end once a node has been silent for as long as it had answered (`Peers::lasting_silence`). A query of 0.3 s then took 1.9 s beside a paused node.
The same holds for a cut link, from 1.1 s up, and a stalled disk, from 3 s up (`Lookout::lasting_faults_among`). Those are looked for ever more seldom, so a long load pays for few synced probes. A query of 1.3 s took 2.3 s with a link cut.

Later attempts stay patient by design, or a busy cluster would finish none. So do those among more nodes, each of which would send hundreds of pings a second. E25 stays for both.

**Test.** `a_silent_node_is_waited_for_about_as_long_as_the_work_that_needs_it_has_run` and `patient_work_hears_of_a_cut_link_or_a_stalled_disk_only_if_it_lasts` in `simulation/gathering.rs`,
and `bugs/timed/shuffle_takes_ten_seconds_to_notice_a_fault.py`.

**Cost.** A node that answers no ping for a second, or gets no write done for three, may cost a young round, twice at most in one shuffle. Rounds of over 150 ms cause pings and synced probes.
