# A swap that outlived the failure of its write named files that had been collected

State: mended
Class: lost
Found by: a second reader

**How it showed.** Found by reading, and shown in the simulation. Two voters are away, and a writer waits for them and is then
paused. The other three fail its write, and its files are collected. The third voter comes back on an old disk, so the catalog
forgets the failure, and the swap wins. The name then stands for a manifest that is gone, and its earlier version is released. A
commit that pins a replaced version lost that in the same way. And a writer whose swap had no answer reported a plain error on the
word of three voters.

**Cause.** A failure was acted on as soon as a bare quorum had it, though only what four voters have is never forgotten.

**Fix.** A write is *interrupted* if it is failed while its swap may be on its way: by the controller, or by its coordinator after a
swap without an answer. Until that failure has the margin, no node collects the write's files (`Repair::spare_interrupted`), the
controller removes no record and releases no manifest, and the client of an unanswered swap gets `40003`. A write that its coordinator
gives up before the swap is collected at once, so refused loads do not fill five nodes with two down.

**Test.** In `simulation/forgetting.rs`: `a_swap_that_outlives_the_failure_of_its_write_finds_its_files`,
`while_voters_lack_only_the_files_of_interrupted_writes_wait_for_them` and `a_swap_without_an_answer_is_not_said_…`.

**Cost.** While fewer than four voters are in touch, the files of dead nodes' writes and the versions that were replaced just before
keep their room. Each pass of repair and each round of the controller that would free them then takes a second longer.
