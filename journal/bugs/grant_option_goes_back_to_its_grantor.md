# A grant option can be given back to its grantor

State: mended
Class: security
Found by: a tester (a model) of access, as a lead

**How it showed.** PostgreSQL refuses that with `0LP01`.

**Cause.** Nothing looked for a circle.

**Fix.** The grantor must have the option without any grant to the grantee.

**Test.** `grants::a_grant_option_is_not_given_back`, against PostgreSQL.

**Cost.** None.
