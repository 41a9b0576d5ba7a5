# A view that was made today was respelled as if version 0.2 had stored it

State: mended
Class: wrong
Found by: a second reader of a fix

**How it showed.** A view of `(SELECT …) UNION SELECT INTERVAL '3' days` gave three days, and the query itself three seconds. One of `SELECT DISTINCT ON (1) (SELECT … ORDER BY id) ORDER BY 1` could be made, but not read. A second reader found both in the fix of `stored_text_of_0_2_is_refused`.

**Cause.** Every stored text was respelled, by rules that see only tokens.

**Fix.** A manifest now says that its texts need no respelling. Those two rules are narrowed too, for the texts of 0.2.1.

**Test.** `golden/stored_text_stays_as_written.slt`.

**Cost.** A manifest has a new field, `is_spelled_anew`, which is safe to lose.
