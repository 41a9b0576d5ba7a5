# A portal that writes looks up its names when it is executed, not when it is bound

State: open
Class: wrong

**How it showed.** `INSERT INTO k …` was bound, `search_path` was then set to a schema with another `k`, and the portal was executed. The row went to that schema's table. PostgreSQL writes to the first.

**Cause.** A portal that reads keeps a frozen copy of its transaction and settings (`Session::moment`). One that writes has to run in the transaction itself, and keeps nothing.

**Fix.** None was built. Keeping the search path would not do for a table that is made in between, so the names would have to be resolved at `Bind`. It takes a client that sends another statement between `Bind` and `Execute`.

**Test.** `bugs/open/wrong/some_definitions_are_settled_at_another_time.py`.

**Cost.** None.
