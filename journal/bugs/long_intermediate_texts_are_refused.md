# An expression over texts of more than 16 kB a row got `53200`, though its result was short

State: mended
Class: refused
Found by: a tester (a model) as a lead, and then a developer

**How it showed.** `sum(length(repeat(md5(id::text), 600)))` over 60,000 rows got "an expression makes values that are too long".

**Cause.** One vector may take 128 MiB, and a batch has 8,192 rows however long the values are that it is going to make.

**Fix.** After that error the expression is computed again, 128 rows at a time (`Expr::evaluate_in_pieces`). Its results for one batch must still fit, so a text that is itself shown, grouped by or handed on by a subquery is refused as before. [The limits](../../docs/limits.md) now say so.

**Test.** `limits.rs` of `session`, beside the values that are too long.

**Cost.** None.
