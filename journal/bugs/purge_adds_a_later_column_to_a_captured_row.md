# PURGE puts a column that was added later into a capture's to_jsonb(a)

State: open
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** So whoever was granted only the capture reads that column. The table gets an iban, and some other customer is erased. The analyst, who may
not read the table, now sees every iban in the capture. Control: a capture with a *, which keeps its columns.

**Cause.** narrowed in capture/src/build/own_tables.rs narrows a table to its pinned columns only for a * (Mention::columns_taken). A whole row does not count.

**Fix.** None yet.

**Test.** `bugs/open/security/purge_adds_a_later_column_to_a_captured_row.py`, which is expected to fail.
