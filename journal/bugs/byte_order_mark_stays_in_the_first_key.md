# A byte order mark stayed in the first key

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** A scenario missed the first plan of a sheet that Excel had saved.

**Cause.** The mark was taken for text, as in PostgreSQL.

**Fix.** It is dropped at the start of any line. `COPY TO` quotes or escapes a value that starts with one.

**Test.** `load_text::marks_encodings_line_ends_and_blank_lines_change_no_value`.
