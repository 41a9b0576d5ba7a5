# A named scenario, a stored question and relaxed SQL go over to another function

State: mended
Class: wrong
Found by: a tester (a model); the questions and the search path by reading the code

**How it showed.** After `CREATE FUNCTION raised(integer)`, a scenario that had called `raised(numeric)` gave 11000 for 110. So did the question in a view, and `relaxed_sql`. Those two also took a function of the same name from the reader's search path.

**Cause.** Only a view's own calls were recorded, and given their definitions with its text. A scenario's statements and the questions in a stored text got theirs later, as if they had been typed. Relaxed SQL always had its definitions taken out.

**Fix.** A scenario records its functions. The calls in a stored text's questions get their schemas, are recorded, and are written out with it. Relaxed SQL keeps its definitions unless plain calls would be given the same. [The choices](../functions.md).

**Test.** `golden/stored_calls_keep_their_functions.slt`.

**Cost.** A scenario fails once an overload is dropped that its call could have meant, though it did not, until `REFRESH SCENARIO`. A view keeps its questions' functions from being dropped. Relaxed SQL with definitions does not run on PostgreSQL.
