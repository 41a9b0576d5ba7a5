# A view or capture that version 0.2 stored fails if its text is now refused

State: open
Class: refused

**How it showed.** 0.2 stored a view and a capture with `SELECT 10k`. Reading the view now gets `42601`, as does `REFRESH`
of the capture, whose rows can still be read.

**Cause.** Definitions are stored as text, and read again by a parser that now refuses what PostgreSQL does.

**Fix.** None yet. The definition has to be made again, with `10 AS k`.

**Test.** None: it needs a data folder that 0.2 wrote.

**Cost.** None.
