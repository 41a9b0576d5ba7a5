# After the upgrade, a capture was rerun over a lake's pin that was as wrong as its terms

State: mended
Class: wrong
Found by: a tester (a model) of the migration to format 3

**How it showed.** A row that was never committed still counted, and `ALTER CAPTURE … ALLOW` ended the doubt. A partition that was misread in some files stayed NULL. A tester of the first fix showed the same of folders `1.1` and `1.10`, and of a Delta file's bounds.

**Cause.** The migration, before any release had it, refused only a partition that was NULL in every file.

**Fix.** The whole pin is marked, and counts as gone ([format-3.md](../format-3.md)).

**Test.** `migration_from_0_4::a_doubt_is_listed_and_ends_only_by_a_refresh_or_an_acceptance`.

**Cost.** A right capture of an Iceberg folder or a Delta table gets `WI001` too, until it is refreshed or accepted.
