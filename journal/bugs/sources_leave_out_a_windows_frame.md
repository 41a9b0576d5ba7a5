# `sources()` leaves out the rows that reach a cell through a window's frame

State: open
Class: wrong
Found by: not recorded

**How it showed.** A running total is made of three days, and `sources()` gives only the last. As a join, the same total gives all three. The manual admits it (E17).

**Cause.** It follows a window's row only to its own input row.

**Fix.** None yet. It would have to follow the frame of each window whose value is shown.

**Way round.** Ask for the whole partition's rows.

**Test.** `bugs/open/wrong/sources_leave_out_a_windows_frame.py`.

**Cost.** None.
