# A grantee reads any one salary, if the capture pairs rows by an order (nearest, or as of), by a rank made of count(*), or by a test above an aggregate or a union

State: open
Class: security
Found by: a tester of the fixes of files and rights (a model)

**How it showed.** Control: a join with `=`.

**Cause.** crates/capture/src/exposure/keys.rs. Keys of sorts and of windows' orders link nothing. An aggregate's count(*) has no origins. `link_all` pairs only
different parts, so a test of one column that is made of two tables links nothing.

**Fix.** None yet.

**Test.** `bugs/open/security/grantee_still_picks_a_hidden_row_by_an_order_or_a_count.py`, which is expected to fail.
