# With `search_path = a, b` and no USAGE on b, fee(1) gets 42501 for b.fee(integer)

State: open
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** PostgreSQL and 0.6 call a.fee(numeric). Control: before b.fee exists.

**Cause.** `SearchPath::qualify` (crates/tables/src/schemas.rs) lists every schema that has the name, and the withheld definition then wins.

**Fix.** None yet.

**Test.** `bugs/open/refused/call_is_refused_for_a_schema_that_its_user_cannot_use.py`, which is expected to fail.
