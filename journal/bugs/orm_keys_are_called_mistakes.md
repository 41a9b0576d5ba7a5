# The primary key that Django, Rails or SQLAlchemy declares is called a syntax error, or a type that does not exist

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** `42601 syntax error at or near "GENERATED"`, hint "Expected )"; `42704 type "bigserial" does not exist`, with a hint that lists the types and
leaves out timestamptz, real and double precision. Likewise valid COLLATE "C", WITH (fillfactor), ON COMMIT DROP and EXPLAIN (ANALYZE). Either accepting them or
0A000 mends this.

**Cause.** the parser of CREATE TABLE (crates/language) stops at options that it does not know, and bind/types.rs has no word for serials.

**Fix.** None yet.

**Test.** `bugs/open/refused/orm_keys_are_called_mistakes.py`, which is expected to fail.
