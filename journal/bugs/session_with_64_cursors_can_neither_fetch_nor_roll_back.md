# A session with 64 cursors could neither fetch nor roll back

State: mended
Class: refused
Found by: a tester (a model) of the manual

**How it showed.** Each statement of the extended protocol got `53400`.

**Cause.** The unnamed portal counted among the 64.

**Fix.** It always has room.

**Test.** `cursors::the_unnamed_portal_has_room_beside_all_the_cursors`.

**Cost.** None.
