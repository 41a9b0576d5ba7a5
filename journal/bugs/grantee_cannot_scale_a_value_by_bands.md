# A user without the table is refused `SET fee = fee * factor` if the factor is joined by a range of a `BY` column

State: mended
Class: refused
Found by: a tester (a model) of access

**How it showed.** With bands of ages, `SET fee = factor` is answered, and so is the product under an equality. The product with a range gets `42501`.

**Cause.** `Earlier::lending_to` in `capture/src/ask/database.rs` counts the replaced column among those that pick rows, since such a join needs a scan.

**Fix.** If the scan is refused, the statement is cut into the search for each row's partner and the arithmetic (`edits::Search`). Only the search is run, and it must read nothing but `BY` columns. The arithmetic is then judged like any other. To lend the column instead would have put its values into a lookup.

**Test.** `rights::a_value_is_scaled_by_bands_of_a_by_column_without_the_table`.

**Cost.** None. Overlapping bands with different factors are still refused, since the choice among them goes by the hidden value.
