# A user who may read only the view `staff` reads the column that it hides, through a string in a temporary view of her own

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** Her string comes back with the boss's pay in it.

**Cause.** `with_literals_as_stored` put a stored string between dollar tags for a reader in another zone, and did not ask whether the string had that tag in it. The SQL that came out of the string then read a table which another view in the statement had lent. It ran with the rights of whoever read the view, so also with an administrator's.

**Fix.** A tag is lengthened until the string lacks it. The result is tokenized again, and must have the tokens that it had, or the statement fails with an internal error. So a mistake of this kind that is still unknown cannot run either. See [seals](../seals.md).

**Test.** `any_string_comes_back_unchanged_in_every_zone` in `whatif/tests/it/definitions.rs`.

**Cost.** A text in which a literal gets a tag is tokenized once more.
