# A reader's copy of a shuffle's file stays for up to a minute

State: mended
Class: security
Found by: a tester (a model) of access, as a lead

**How it showed.** Scratch files were on the disks 19 s after the last read, so purged rows could outlast "within seconds". The simulation shows one way to that, and the tester's own case was not run again.

**Cause.** Only staged files were watched. One that a reader had fetched was found by the search of each minute.

**Fix.** A fetched file is watched too.

**Test.** `a_readers_copy_of_a_shuffle_goes_with_the_others` in the simulation.

**Cost.** None.
