# A named scenario was not listed among the schemas

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `spring.takings` could be read, and the tutorial says that a scenario shows as a schema, but `pg_namespace` and `\dn` did not have `spring`.

**Cause.** The listing for `pg_catalog` left scenarios out.

**Fix.** Each is listed as a schema. The captures are listed once, in their own schemas.

**Test.** `golden/long_names_are_truncated.slt`.

**Cost.** None.
