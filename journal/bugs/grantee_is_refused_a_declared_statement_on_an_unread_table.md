# A grantee is refused a declared statement on a table that the query does not read

State: open
Class: refused
Found by: a tester (a model) of the fixes to sweeps, classes and the protocol

**How it showed.** With one `ALLOW` list for two captures, her `WHAT IF` gets `42501` from the one that reads fewer tables. Version 0.4 answers it.

**Cause.** [Such a line is left out](class_on_a_table_that_the_query_does_not_read_freezes_it.md), so the statement needs a right to the table itself.

**Fix.** None was built. A capture lends its owner's rights only to tables that it pins, and to pin this one gave old prices with no error. So that fix stays. She can leave the statement out, or use a named scenario.

**Test.** `bugs/open/refused/grantee_is_refused_a_declared_statement_on_an_unread_table.py`.

**Cost.** None.
