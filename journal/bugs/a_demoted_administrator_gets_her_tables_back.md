# The upgrade gives a demoted administrator her tables back

State: mended
Class: security

Found by: a second reader of the grants

**How it showed.** An administrator made tables with version 0.2.3, and then became an analyst, who could only read them. After the upgrade she could change and drop them.

**Cause.** Format 1 records who made a table, a view or a schema, and gives that user no right by it. The migration made her the owner, who now has every privilege.

**Fix.** The migration gives those to `whatif` (`migrate/src/convert.rs`). Captures and scenarios keep their owners.

**Test.** `what_only_administrators_could_change_stays_theirs` in `migrate/src/steps/mod.rs`.

**Cost.** None: no earlier version showed who had made a table.
