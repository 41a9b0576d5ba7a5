# `COPY` of a folder left out data files without a word

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Files or folders that start with `_`, and local files that end in `#` and digits, gave no rows, and
`COPY` succeeded. So did a link whose target was gone.

**Cause.** Every name with `_` or `.` in front counted as a marker, and `object_store`'s local listing hides what looks
like its own uploads, and broken links.

**Fix.** `lake/src/files/selection.rs` leaves out only dot names, known markers, a `_` folder that gives no value, and a
`_` file that ends otherwise than the data beside it, and names them in a notice. Local folders are walked by our own
code, which fails on whatever it cannot look at and the path may name. The first fix loaded every unknown `_` folder,
and a second reader showed that this doubles the rows of a job's work folder.

**Test.** `copy_files::no_file_is_left_out_in_silence`.

**Cost.** A folder with such files gets a notice.
