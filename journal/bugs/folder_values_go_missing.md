# A folder such as `month=3` gave NULL if it was a link

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `COPY` of the link stored NULL for the column.

**Cause.** Values were read from the path after its links were followed.

**Fix.** Each column's value is read from the path as it is written, or else from the path with its links followed. The
first fix took one of the two paths whole, and a second reader showed that this lost values which 0.2 had found.

**Test.** `copy_files::a_folder_gives_its_value_through_a_link`.

**Cost.** One optional field in the description of a file that nodes send each other.
