# One analyst's captures filled the disks, whatever her quota

State: mended
Class: security
Found by: a second reader

**How it showed.** With a quota of 50 MB she made 19 captures, and the administrator's load got `53100`.

**Cause.** The budget was for each capture, and nothing bounded their sum.

**Fix.** An analyst's captures together must leave as much room as they take (`capture/src/build/share.rs`). That lowers the budget of
each, and is checked again before its commit. Captures that are made at the same time can still take more until they fail there.

**Test.** `full_disks::an_analysts_captures_leave_room_for_others`.

**Cost.** `53400` past that share. Each capture of an analyst's lists the names and asks the nodes for their room, twice.
