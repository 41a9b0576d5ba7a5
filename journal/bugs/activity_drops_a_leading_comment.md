# `pg_stat_activity` shows a statement without its leading comment

State: open
Class: refused

**How it showed.** `/* nightly report */ SELECT …` was listed as `SELECT …`. PostgreSQL keeps the comment.

**Cause.** The text that is shown is the parsed statement's, which begins at its first token.

**Fix.** None yet.

**Test.** `bugs/open/refused/activity_drops_a_leading_comment.py`.

**Cost.** None.
