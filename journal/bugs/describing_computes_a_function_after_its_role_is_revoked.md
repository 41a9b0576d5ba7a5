# After a revocation, an open connection still computes a function by describing a call

State: mended
Class: security
Found by: a tester (a model) of the change to rights

**How it showed.** The error of `SELECT salt()::integer` quoted the value, until the user ran a statement. In a transaction, `REVOKE EXECUTE` was missed too.

**Cause.** The first mend of describing judged by the memberships of the last statement that ran, and by the block's snapshot.

**Fix.** Describing renews the memberships, and in a block checks the rights against those of now, as running does.

**Test.** `uses.rs` (`a_description_goes_by_the_rights_of_now`).

**Cost.** None to speak of.
