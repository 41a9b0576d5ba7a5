# A function of 0.6 with `FROM customer WHERE id = customer` fails after the upgrade

State: mended
Class: refused
Found by: a tester of the seals (a model)

**How it showed.** So do its views, and its captures block PURGE. Nothing warns of it. The view gets 0A000, and PURGE gets WI004 until the function is replaced
and each capture refreshed. The capture is neither stale nor in doubt. So does a capture of `SELECT id + 1 … GROUP BY ROLLUP (next(id))`, with 42803, and that
one must be written anew. So does a capture of `row_to_json(i) FROM ids() i`, for a function of one column, with 42883. PostgreSQL would have refused all three
when they were made. Control: a function whose parameter has another name. All of it works before the upgrade.

**Cause.** Scopes::parameter (language/src/bind/parameters.rs) and as_call (spelling.rs) apply to texts that 0.6 stored. The migration says nothing of a text
that no longer binds.

**Fix.** The three forms are refused only in what is new. A name that is both a parameter's and a row's is refused when a function is made, so a stored body
that has one means the parameter. The other two are tolerated for a call in a text of 0.6 or in a capture (`language/src/bind/tolerance.rs`). They bind to 0.6's
plans, so such captures are neither stale nor in doubt.

**Test.** `migration_from_0_6::stored_texts_keep_their_functions_their_forms_and_their_makers`, over a folder that 0.6 made from `formats/stored-calls.sql`.

**Cost.** `CREATE CAPTURE` takes two forms that PostgreSQL refuses, since nothing in a capture's text tells its age. A script that makes such a function or view
again still has to be changed.
