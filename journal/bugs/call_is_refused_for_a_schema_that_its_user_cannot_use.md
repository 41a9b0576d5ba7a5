# With `search_path = a, b` and no USAGE on b, fee(1) gets 42501 for b.fee(integer)

State: mended
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** PostgreSQL and 0.6 call a.fee(numeric). Control: before b.fee exists.

**Cause.** `SearchPath::qualify` (crates/tables/src/schemas.rs) lists every schema that has the name, and the withheld definition then wins.

**Fix.** The search path passes over a schema without `USAGE`, for tables and for what is created too. If only such schemas have the name, the error is still
`42501`, which tells what is missing.

**Test.** `overloads::a_schema_that_the_user_may_not_use_is_passed_over`, beside PostgreSQL.

**Cost.** The schemas' entries are read only for a statement in which some name has a choice of schemas.
