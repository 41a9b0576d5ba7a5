# A shuffle can take ten seconds to notice a fault

State: open
Class: faults
Found by: the promise check

**How it showed.** Any that no analyst waits for takes that long. So does a scenario's after four failed attempts, or with a cut link among over 48 nodes. The exception (E25) was written down after such waits, and the judge still allows a scenario only two seconds.

**Cause.** Only [the first attempts of scenarios and small queries](../../docs/limits.md#shuffles) watch their nodes closely. The others wait for ordinary timeouts.

**Fix.** None yet. Every attempt could be watched so.

**Way round.** Join and group on the distribution key.

**Test.** `bugs/open/faults/shuffle_takes_ten_seconds_to_notice_a_fault.py`.

**Cost.** None.
