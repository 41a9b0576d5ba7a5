# With two nodes in trouble, a read in the simulation took 2.2 s

State: open
Class: faults

**How it showed.** `SEEDS=3049..3050 cargo test --release -p cluster the_promises`. It is the only such seed from 0 to 3,099. No answer is wrong or refused.

**Cause.** Not known. It is not the holding back of pings (`disk/pulse.rs`), nor the watchdog: without them the read takes just as long.

**Fix.** None yet.

**Test.** That seed, for as long as no change of timing moves it.

**Cost.** None.
