# An administrator's `CREATE OR REPLACE … CLONE` hands a capture to the analyst who took the name

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** The analyst had given her capture to a group that the administrator was in too. The group stayed the owner, and she read the clone.

**Cause.** A replacement kept any owner that the user was a member of, and a clone did not check that its owner may read the tables.

**Fix.** For an administrator no membership counts (`Call::keeps_owner`). For anyone else, an owner that is kept must be able to make the clone itself.

**Test.** `a_group_gains_nothing_when_its_capture_is_replaced` in `whatif/tests/it/rights.rs`.

**Cost.** An administrator who replaces the capture or scenario of her own group now becomes its owner, as she does with any analyst's.
