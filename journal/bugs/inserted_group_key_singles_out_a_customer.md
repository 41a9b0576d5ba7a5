# Under `ALLOW (ALL)`, a user without the table reads a chosen customer's total, if the capture groups or partitions by customer

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** A capture shows only the largest bill, and has no `BY`. A grantee inserts a call of 1,000,000 for customer 7, and subtracts that from the answer.

**Cause.** `Lineage::group_by` in `capture/src/exposure/links.rs` links a grouping's key only to other tables' columns. So a key that joins a table's rows to each other counts as none.

**Fix.** None yet. Count the keys of groups and partitions as columns that pick rows.

**Way round.** Grant such a capture with narrower lines than `ALL`.

**Test.** `bugs/open/security/inserted_group_key_singles_out_a_customer.py`.

**Cost.** None.
