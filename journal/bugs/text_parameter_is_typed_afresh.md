# A prepared statement's `text` parameter took the new type of the column beside it

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `DELETE FROM m WHERE id > $1` was prepared while `id` was a `text`, and run once it was an `integer`. It deleted what it would if it were prepared afresh. PostgreSQL gives `42883`. So with `text[]`.

**Cause.** A description says `text` also where nothing has given the parameter a type, as in a query on `pg_catalog`. Such a value has to stay untyped, and the two could not be told apart.

**Fix.** The description says which types were inferred, and just those are kept (`server/src/wire/extended.rs`).

**Test.** `a_text_parameter_stays_a_text_when_its_column_gets_another_type` in `whatif/tests/it/protocol.rs`.

**Cost.** None.
