# A statement's question does not know a column by its captured name

State: open
Class: refused
Found by: a tester (a model) of the fixes to questions

**How it showed.** After a rename, a plain subquery may still write the former name. A question gets `42703` for it, as in version 0.4.

**Cause.** A question is described and run with the names of today.

**Fix.** None was built. The question is described once, before it is known which captures will ask it, and those may know the column by different names. To show the former name only when it runs is not enough.

**Way round.** Write today's name.

**Test.** `bugs/open/refused/statements_question_does_not_know_a_columns_former_name.py`.

**Cost.** None.
