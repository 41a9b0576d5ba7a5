# The rows after a line `\.` were dropped

State: mended
Class: lost
Found by: trials with other programs' files

**How it showed.** A CSV with such a line gave only the rows above it.

**Cause.** The line ended the data wherever it stood, as in PostgreSQL 15.

**Fix.** It ends the data only as the last line. Elsewhere it is a value if it can be one, and an error if not.

**Test.** `load_text::nothing_after_an_end_marker_is_dropped`.
