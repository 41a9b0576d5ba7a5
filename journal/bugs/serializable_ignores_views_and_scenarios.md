# `SERIALIZABLE` commits although a view or a named scenario that it read has been replaced

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Two transactions committed in no serial order.

**Cause.** Both are written out before reads are noted.

**Fix.** They are noted as they are written out.

**Test.** `a_serializable_transaction_depends_on_the_views_and_scenarios_that_it_read` in
`session/tests/it/transactions.rs`.

**Cost.** None.
