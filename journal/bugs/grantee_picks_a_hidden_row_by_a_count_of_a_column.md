# Under ALL, a grantee reads any one salary by deleting or filtering rows, if the key is count(id), a count with FILTER or a row's number. count(*) is refused

State: open
Class: security
Found by: a tester of the fixes of binding (a model)

**How it showed.** Control: count(*) gets 42501.

**Cause.** crates/capture/src/exposure/keys.rs gives a count its `deciding_rows_of` only if its argument has no origins, and a row's number never. The same
before 20333eeb, which mended only the bare count(*).

**Fix.** None yet.

**Test.** `bugs/open/security/grantee_picks_a_hidden_row_by_a_count_of_a_column.py`, which is expected to fail.
