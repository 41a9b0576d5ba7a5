# A demoted administrator could still make herself another account

State: mended
Class: security
Found by: a second reader

**How it showed.** While she sent `CREATE USER … ADMINISTRATOR` over and over, one more user appeared after her demotion had been acknowledged, in two
rounds of ten. Nothing stops such a statement once it waits for the catalog.

**Cause.** Her rights were checked again only in a change to her own account.

**Fix.** Every change to a user reads its author's account beside the one that it changes, and its swap expects both to be as they were.
A swap that was proposed before the demotion still takes effect, and is listed as pending until then.

**Test.** `a_change_to_another_user_needs_the_rights_of_its_commit` in `server/src/users.rs`, and
`a_value_is_not_changed_once_the_one_that_it_relies_on_has` in `cluster/tests/it/alone.rs`.

**Cost.** One more read of the catalog for such a change, unless `whatif` makes it.
