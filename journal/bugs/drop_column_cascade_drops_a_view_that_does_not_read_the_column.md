# DROP COLUMN … CASCADE drops a view that never names the column, if it also calls a function whose body is the string 'SELECT * FROM plans'

State: mended
Class: lost
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** PostgreSQL keeps the view, which answers again once the function is mended. 0.6 refuses with 2BP01, and so keeps it too. Control: the body
names its columns.

**Cause.** 6ee765eb has `may_come_from_a_type` (language/src/as_stored.rs) take 42P13 for proof in `drop_broken_views` (session/src/alter.rs), also where the
body that no longer fits is a string.

**Fix.** That error proves nothing of a view. If the function itself has to go, it takes its callers along. A function that calls such a quoted body is probably
still dropped; that was not tried.

**Test.** `a_drop_takes_no_more_than_postgresqls` in `overloads.rs`.

**Cost.** None.
