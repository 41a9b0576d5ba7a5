# A statement's question does not know a column by its captured name

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions

**How it showed.** After a rename, a plain subquery may still write the former name. A question gets `42703` for it, as in version 0.4.

**Cause.** A question is described and run with the names of today.

**Fix.** The tables of a statement's question answer to the names of the capture that asks it. A statement that cannot be described with today's names is
described again with those of all its captures, which also lets a plain subquery with a former name be prepared.

**Test.** `whole_rows::a_former_name_is_known_wherever_a_column_can_be_named`.

**Cost.** As in a plain subquery, a bare former name that another table beside it has too is now ambiguous.
