# The parameters of `CREATE CAPTURE` were described as text

State: mended
Class: refused
Found by: a tester (a model) of clients

**How it showed.** asyncpg refused a date for `joined >= $1`, and a text got `42883`.

**Cause.** That statement was not bound when it was described.

**Fix.** It is, if it has parameters.

**Test.** `questions::a_new_captures_parameters_have_the_types_of_their_uses`.

**Cost.** None.
