# A transaction that stays open across `cluster recover --give-up` erases rows of the side that was kept

State: mended
Class: lost
Found by: a tester (a model) of backups and recoveries

**How it showed.** A client of the other side had only read. After the recovery its `UPDATE` committed, and the table was that side's again.

**Cause.** That of [the same across a restore](transaction_from_before_a_restore_overwrites_it.md). A transaction that has not written has no record in the catalog to lose.

**Fix.** A snapshot knows the catalog's epoch, and [none of an earlier one commits](../one-history.md). Nor does a block read from it again.

**Test.** `nothing_descends_from_the_names_of_before_a_recovery` in `simulation/forks.rs`, and `bugs/timed/transaction_from_a_given_up_catalog_erases_later_rows.py`.

**Cost.** Open transactions get `40001` after any recovery, also one that has lost nothing.
