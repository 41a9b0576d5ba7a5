# On starved cores, writes can wait 30 s for a lossy zone to step aside

State: open
Class: faults
Found by: the promise check, seed 83001, on seven nodes

**How it showed.** In one of two episodes of `zone_drops_half_its_packets`, the witness had no new write acknowledged in the first 30 s. Other clients' writes took 22 to 30 s. The load average was about 190 on 32 cores, and all nodes had just restarted.

**Cause.** The zone stepped aside only after 25 s. A link's score rises with each late answer (`control/links.rs`), and the next call waits for that answer. So the worse the loss is, the slower it presumably rises.

**Fix.** None was tried.

**Test.** That episode, which `make test` leaves out.

**Cost.** None.
