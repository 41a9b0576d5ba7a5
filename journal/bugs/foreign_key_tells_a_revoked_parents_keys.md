# After a REVOKE on a parent, a capture's owner still learns which keys it has, from 23503, if her capture also reads that table

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** The capture that only pins the parent gives 42501. The one that counts it answers for a key that exists, and gives 23503 for another.

**Cause.** `gives_parents` did not ask for the owner's right if the parent was one of the capture's own tables.

**Fix.** It always asks, by the grants of now.

**Test.** `referenced_keys.rs` in `session`.

**Cost.** A grantee's scenario that sets a foreign key is refused too, while the capture's owner may not read the parent.
