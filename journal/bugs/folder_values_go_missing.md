# A folder such as `month=3` gave NULL if it was a link

State: mended
Class: wrong

**How it showed.** `COPY` of the link stored NULL for the column.

**Cause.** Values were read from the path after its links were followed.

**Fix.** They are read from the path as it is written, and from the target's only where the written one has none.

**Test.** `copy_files::a_folder_gives_its_value_through_a_link`.

**Cost.** None.
