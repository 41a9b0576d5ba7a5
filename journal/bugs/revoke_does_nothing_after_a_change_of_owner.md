# Once a grantor has become the owner, `REVOKE` of what she granted takes nothing away

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** Her `REVOKE` and an administrator's both succeeded, and the grantee still read the table.

**Cause.** Her grants kept her as their grantor, while an owner revokes those that have none.

**Fix.** A change of owner rewrites the grants as PostgreSQL does (`Entry::given_to`). `GRANT` and `REVOKE` do the same first, for those that are stored. And a member of the owner acts on her own grant option if she has one.

**Test.** `an_owner_revokes_what_she_passed_on_before_she_was_the_owner`, and the random histories beside it, in `whatif/tests/it/grants.rs`.

**Cost.** As in PostgreSQL, a former owner keeps no grant that she had before.
