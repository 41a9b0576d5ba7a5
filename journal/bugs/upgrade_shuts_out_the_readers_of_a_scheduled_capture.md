# After the upgrade, a scheduled capture stayed in doubt while its tables were quiet

State: mended
Class: refused
Found by: a tester (a model) of the migration to format 3

**How it showed.** A user who had only the capture got `42501`, since she may not rerun it. No view told why.

**Cause.** A schedule looked only for writes, and only the log had the doubt.

**Fix.** `whatif.captures` gives the doubt as its `reason`, and a schedule refreshes such a capture at once.

**Test.** `migration_from_0_4::a_doubt_is_listed_and_ends_only_by_a_refresh_or_an_acceptance`.

**Cost.** Each such capture is made afresh just after the upgrade.
