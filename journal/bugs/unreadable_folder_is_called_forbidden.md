# An import, export or backup folder that could not be read gave `42501`

State: mended
Class: refused
Found by: a tester (a model), as a lead from the code

**How it showed.** The path was said to lie under no such folder. A ring of links shows it in a unit test, as an error of the disk would.

**Cause.** Of the folder's own errors, only its absence was passed on.

**Fix.** Each is, as `58P01`.

**Test.** `a_given_folder_that_cannot_be_read_is_not_called_forbidden` in `lake/src/files/local.rs`.

**Cost.** None.
