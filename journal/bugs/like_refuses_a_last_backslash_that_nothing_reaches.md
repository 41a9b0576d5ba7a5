# `LIKE` fails on a pattern's last backslash, though no text gets so far

State: mended
Class: refused
Found by: a tester (a model), as a lead about `LIKE ANY`

**How it showed.** `'abc' LIKE 'x\'` gave `22025`, and PostgreSQL false. It was the same with `ANY` and without.

**Cause.** We read the whole pattern first. PostgreSQL reads it as it matches.

**Fix.** Such a pattern is turned into one for the texts that reach its end with a character left. Those get the error, and all others false.

**Test.** The end of `dialect/expressions.sql`.

**Cost.** None. Such a pattern has no kernel, as before.
