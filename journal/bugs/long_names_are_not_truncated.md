# A name of over 63 bytes is not truncated

State: open
Class: wrong

**How it showed.** A result's column keeps its whole name, and two names that agree in their first 63 bytes are two names. In PostgreSQL they are one.

**Cause.** The tokeniser keeps names as they are written.

**Fix.** None yet, and none tried. Truncating there would put the longer names that are already stored out of reach, so those would have to be renamed first.

**Test.** `bugs/open/wrong/long_names_are_not_truncated.py`.

**Cost.** None.
