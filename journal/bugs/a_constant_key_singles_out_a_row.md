# Setting a join's key to a constant singles out a row

State: open
Class: security

Found by: a second reader of the grants

**How it shows.** A capture joins calls to customers, and allows `UPDATE customers SET *`. A user who may only ask it sends `UPDATE customers SET id = 2`, and gets an answer about
the calls of customer 2 alone. `GRANT` gives no warning of that.

**Cause.** `capture/src/exposure.rs` looks at the columns that a statement reads, and this one reads none.

**Why it stays.** `SET plan_id = 2` is the same statement, and is what such captures are for. To demand a `BY` on the key would refuse that too, until its owner adds one.
Until then, list the columns that may be set, and leave out those that identify a person. `ALL` and `SET *` include them.

**Script.** `bugs/open/security/a_constant_key_singles_out_a_row.py`
