# An administrator who was demoted during her commit still dropped a table

State: mended
Class: security
Found by: a second reader

**How it showed.** With a pause at the failpoint `commit::manifest`, her `DROP TABLE` succeeded after her demotion had been acknowledged.

**Cause.** A table's commit checked her rights before it staged its manifests and waited for voters. A capture's or a scenario's checked them only
once, before all its attempts.

**Fix.** Each attempt checks them, and its swap expects her account as it was before that check (`Decision::relied_on`). A commit that is
already proposed cannot be withdrawn, and `whatif.pending` lists it.

**Test.** `access::a_demotion_that_comes_just_before_the_swap_stops_the_commit`, and
`a_commit_is_decided_again_if_the_value_that_it_relies_on_changes_before_its_swap` in `cluster`.

**Cost.** One more condition in a swap. Any change to a user has her commits decided again.
