# The steps of the upgrade to 0.5, taken as written, give clones the rows of today

State: mended
Class: lost
Found by: a tester (a model) of upgrades

**How it showed.** They said to refresh every capture in doubt, clones included, and to purge before the step that protects a clone. That step, sent by an administrator, also took the clone from its owner and its grantees, and ended its schedule.

**Cause.** The changelog's text, which was not yet released.

**Fix.** Schedules of clones end before the upgrade. Clones are then protected first, by their owners. One in doubt is made again by `ALTER CAPTURE … ALLOW`, from its own versions, which the error's hint now names too.

**Test.** `a_clone_is_protected_and_made_again_without_a_change_to_its_figures_or_holders` in `session/tests/it/overlaps.rs` takes the steps. It cannot fail for the old text.

**Cost.** None.
