# If two `CREATE OR REPLACE CAPTURE`s of a new name overlap, the later commit breaks the views that were made over the earlier

State: open
Class: refused
Found by: a tester (a model) of the design

**How it showed.** Every statement succeeds. The view then gets `42P01`, for a capture that exists.

**Cause.** `build` takes the id from its snapshot, in which the name was free. `Publication::decide` replaces what is there at the commit, without taking its id.

**Fix.** None yet. Take the id from the entry that is replaced.

**Way round.** Make the view again.

**Test.** `bugs/open/refused/overlapping_replace_cuts_a_view_off_its_capture.py`.

**Cost.** None.
