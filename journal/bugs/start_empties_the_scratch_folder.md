# A start deleted whatever was in `DATA/scratch`

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Files that the node had not made were gone after its first start.

**Cause.** It removed the whole folder, to be rid of old spills.

**Fix.** It removes only folders that are named as spills are.

**Test.** `a_start_clears_only_the_spills_from_the_scratch_folder` in `whatif/tests/it/cluster.rs`.

**Cost.** None.
