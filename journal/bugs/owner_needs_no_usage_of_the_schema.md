# A user who is shut out of a schema can still drop her tables there, or move them out and read them

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** Without `USAGE` of `hr`, she could still grant on her table there, drop it, or move it out and read it. PostgreSQL refuses all three.

**Cause.** `Check::own` in `session/src/access/needs.rs` and `require` in `annotate.rs` call `Clearance::require`, and not `require_named`.

**Fix.** None yet. Whatever names a relation needs `USAGE` of its schema.

**Way round.** Give her tables another owner too.

**Test.** `bugs/open/security/owner_needs_no_usage_of_the_schema.py`.

**Cost.** None.
