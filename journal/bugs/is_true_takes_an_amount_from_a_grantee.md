# `IS TRUE` around a comparison took its amount from a grantee

State: mended
Class: refused
Found by: a developer

**How it showed.** Under `ALLOW (ALL)`, `SELECT fee, (fee > avg(fee) OVER ()) IS TRUE` refused `SET fee = fee * 2`.

**Cause.** [The rule for keys](../what-makes-a-key.md) took it for an equality of the two fees.

**Fix.** It compares no more than its operand does.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
