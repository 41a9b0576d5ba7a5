# A user who is shut out of a schema can still drop her tables there, or move them out

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** `ALTER TABLE … SET SCHEMA`, `GRANT` and `DROP TABLE` succeeded without `USAGE`.

**Cause.** The check of ownership did not ask for the schema.

**Fix.** Whatever a statement names needs `USAGE` on its schema.

**Test.** `an_owner_needs_usage_of_the_schema_to_name_what_is_in_it` in `whatif/tests/it/grants.rs`.

**Cost.** None.
