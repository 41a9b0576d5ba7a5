# An administrator's `CREATE OR REPLACE … CLONE` hands a secret capture to the analyst who took the name, if both are in one group

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** An analyst makes `last_month` and gives it to her group. An administrator in that group replaces it with a clone of `salaries`. The group stays the owner, and the analyst reads every salary.

**Cause.** `Call::owner_of_new` in `statement/src/rights.rs` trusts any role of the user's. And `build::clone` does not call `check_owner_reads`.

**Fix.** None yet. Check at the commit that the resulting owner may read the tables.

**Way round.** Drop the capture first, and clone without `OR REPLACE`.

**Test.** `bugs/open/security/administrators_clone_goes_to_whoever_took_the_name.py`.

**Cost.** None.
