# A function of 0.6 with `FROM customer WHERE id = customer` fails after the upgrade

State: open
Class: refused
Found by: a tester of the seals (a model)

**How it showed.** So do its views, and its captures block PURGE. Nothing warns of it. The view gets 0A000, and PURGE gets WI004 until the function is replaced
and each capture refreshed. The capture is neither stale nor in doubt. So does a capture of `SELECT id + 1 … GROUP BY ROLLUP (next(id))`, with 42803, and that
one must be written anew. So does a capture of `row_to_json(i) FROM ids() i`, for a function of one column, with 42883. PostgreSQL would have refused all three
when they were made. Control: a function whose parameter has another name. All of it works before the upgrade.

**Cause.** Scopes::parameter (language/src/bind/parameters.rs) and as_call (spelling.rs) apply to texts that 0.6 stored. The migration says nothing of a text
that no longer binds.

**Fix.** None yet.

**Test.** `bugs/long/refused/upgrade_breaks_a_function_whose_parameter_has_its_tables_name.py`, which is expected to fail.
