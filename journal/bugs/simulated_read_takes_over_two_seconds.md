# With two nodes in trouble, a read in the simulation took 2.2 s

State: mended
Class: faults
Found by: the simulation

**How it showed.** `SEEDS=3049..3050 cargo test --release -p cluster the_promises`, at 9ab4a00. No answer was wrong or refused.

**Cause.** Two holders of a shard were paused just after its third had been replaced, so the new third had yet to fetch its
copies, and declined. A relay never insists: it waited once more for each silent holder and gave up, and the coordinator then
waited for both again.

**Fix.** A holder is not allowed to decline once the other holders are all silent (`Gather::route`). It reads what it lacks from
whoever has it. With this change alone the seed passes, and the case takes 0.9 s instead of 1.9 s.

**Test.** `a_holder_that_lacks_its_copies_is_asked_anyhow_once_the_other_two_are_silent` in `simulation/reading.rs`.

**Cost.** None.
