# jsonb_array_elements(doc -> 'lines') of one document of 200 kB runs a node of 1 GiB out of memory

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** The same list in a column of its own takes milliseconds. 53200 for one invoice with 15,000 lines. Time and memory go with the square of the
list: 200 invoices of 500 lines take 40 times the control. Control: the list as a column.

**Cause.** parts in language/src/bind/sets.rs puts the argument's expression, and not a column that holds it, into each member's Element or JsonValueAt. So it
is computed, and kept, once for each member.

**Fix.** None yet.

**Test.** `bugs/long/crash/list_in_a_document_is_copied_for_each_member.py`, which is expected to fail.
