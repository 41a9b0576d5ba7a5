# `sources()` leaves out the rows that reach a cell through a window's frame

State: mended
Class: wrong
Found by: a reading of the documents of 0.4 (by a model), which admitted it. Who first saw it was not recorded

**How it showed.** A running total is made of three days, and `sources()` gives only the last. As a join, the same total gives all three. The manual admits it (E17).

**Cause.** It follows a window's row only to its own input row.

**Fix.** The result's rows are traced to each window whose value they depend on, and the rows that its calls read are traced on to the table (`provenance/src/frames.rs`). That is the frame of an aggregate, and the row that `lag` or `first_value` fetches. A rank takes no value from another row.

**Test.** `sources::sources_are_the_rows_that_windows_read`, against the ids that PostgreSQL collects over random frames.

**Cost.** Several more sorts for each frame: of the partitions that the condition names, or else of all. They grow as a sort does, and not with the frames' widths.
