# `pg_stat_activity` shows a statement without its comments

State: mended
Class: refused
Found by: the work on version 0.3

**How it showed.** `/* nightly report */ SELECT …` was listed as `SELECT …`. PostgreSQL keeps the comment.

**Cause.** The text that was shown was the parsed statement's, from its first token to its last.

**Fix.** A statement keeps the comments around it, and is shown with them, unless part of it is withheld as a secret or
the comment would push it out of sight.

**Test.** `access::a_running_statement_is_shown_with_its_comments`.

**Cost.** None.
