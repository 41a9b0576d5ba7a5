# In a view, the literal argument of a user's function named `trace`, `answer` or `sources` is read in the reader's time zone

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A view made in Paris calls a user's `s.trace('2026-02-01')`. A reader in New York got New York's midnight. The reverse was wrong too: in `what_if('c', CAST('UPDATE …' AS text))` the string was not taken for SQL, so its literals took the reader's zone.

**Cause.** `with_literals_as_stored` (crates/language/src/stored_literal.rs) takes a string after any such word and a parenthesis for SQL.

**Fix.** The parsed tree tells where the calls of `what_if` and its kin are, and just the strings inside those are SQL.

**Test.** `golden/definitions_are_sealed.slt`.

**Cost.** A stored text that has one of those five words is parsed once or twice more, for a reader in another zone.
