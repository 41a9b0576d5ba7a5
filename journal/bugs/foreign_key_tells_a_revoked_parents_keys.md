# After a REVOKE on a parent, a capture's owner still learns which keys it has, from 23503, if her capture also reads that table

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The capture that only pins the parent gives 42501. The one that counts it answers for a key that exists, and gives 23503 for another.

**Cause.** `gives_parents` (crates/capture/src/ask/constraints/secrets.rs) does not ask for the owner's right if the parent is one of the capture's tables.

**Fix.** None yet.

**Test.** `bugs/open/security/foreign_key_tells_a_revoked_parents_keys.py`, which is expected to fail.
