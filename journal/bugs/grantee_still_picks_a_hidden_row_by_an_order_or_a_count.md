# A grantee reads any one salary, if the capture pairs rows by an order (nearest, or as of), by a rank made of count(*), or by a test above an aggregate or a union

State: mended
Class: security
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: a join with `=`.

**Cause.** crates/capture/src/exposure/keys.rs. Keys of sorts and of windows' orders link nothing. An aggregate's count(*) has no origins. `link_all` pairs only
different parts, so a test of one column that is made of two tables links nothing.

**Fix.** Each column now carries which tables' columns have met in it, through unions, aggregates and windows. They are linked once the value is tested, sorted
or grouped by, or given to `min` or `max`. A count stands for the columns that decide its rows, and for the number of each table's rows. A rounded value that is
multiplied by a column is a test. See [the decision](../what-links-two-tables.md).

**Test.** `secrets::a_grantee_cannot_choose_the_key_of_any_lookup_in_a_hidden_table`, with fifteen more forms that must be refused and five that must not.

**Cost.** Under `ALL`, a grantee can no longer set a price if the capture has `HAVING` or `ORDER BY … LIMIT` on a sum of that price times a hidden quantity, or
`round(minutes * rate, 2) * discount`. A line that names the column allows it. An average of a product, which was refused, is now allowed.
