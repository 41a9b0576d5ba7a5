# A prepared `INSERT` that returned its parameter was committed, and got `0A000` at every run

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** `INSERT INTO calls VALUES ($1, $2) RETURNING $1` got "cached plan must not change result type" though nothing was altered, and its row stayed.

**Cause.** Each plan of a statement gave the parameters their types anew, as the statements of a scenario do. So `RETURNING $1` was described as a text, and ran with the type that `VALUES` had given it.

**Fix.** `Binder::write` binds all parts of a statement with one type for each parameter, both to describe it and to run it.

**Test.** `replies::a_parameter_has_one_type_in_a_write_and_in_its_returning`.

**Cost.** None.
