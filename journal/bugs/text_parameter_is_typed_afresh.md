# A prepared statement's `text` parameter takes the new type of the column beside it

State: open
Class: wrong

**How it showed.** `DELETE FROM m WHERE id > $1` was prepared while `id` was a `text`, and run once it was an `integer`. It deleted what it would if it were prepared afresh. PostgreSQL gives `42883`. So with `text[]`.

**Cause.** A description says `text` also where nothing has given the parameter a type, as in a query on `pg_catalog`. Such a value has to stay untyped, and the two cannot be told apart.

**Fix.** Parameters and arrays of all other types keep theirs (`prepared_parameter_changes_its_type`). Nothing was built for `text`: the description would have to say which types were inferred.
A client that declares the type is not affected.

**Test.** `bugs/open/wrong/some_definitions_are_settled_at_another_time.py`.

**Cost.** None.
