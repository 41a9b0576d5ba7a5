# A user without the table is refused `SET fee = fee * factor` if the factor is joined by a range of a `BY` column

State: open
Class: refused
Found by: a tester (a model) of access

**How it showed.** With bands of ages, `SET fee = factor` is answered, and so is the product under an equality. The product with a range gets `42501`.

**Cause.** `Earlier::lending_to` in `capture/src/ask/database.rs` counts the replaced column among those that pick rows, since such a join needs a scan.

**Fix.** None yet. Lend that column for the arithmetic alone.

**Way round.** Write one `UPDATE` for each band.

**Test.** `bugs/open/refused/grantee_cannot_scale_a_value_by_bands.py`.

**Cost.** None.
