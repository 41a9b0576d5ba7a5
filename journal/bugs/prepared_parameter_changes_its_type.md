# A prepared statement's parameter changed its type along with the column beside it

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT (fee / $1)::text` was prepared over a `numeric`, and the column was then made an `integer`. The quotient was cut short, where
PostgreSQL keeps the parameter a `numeric`. A prepared `DELETE … WHERE id > $1` compared texts once `id` was one, where PostgreSQL fails.

**Cause.** A value that came as text, without a declared type, was typed anew at each execution.

**Fix.** It gets the type that the statement was described with (`server/src/wire/extended.rs`). Those
of a `WHAT IF` are typed as in a statement that is prepared afresh. For `text` see `text_parameter_is_typed_afresh`.

**Test.** `a_parameter_keeps_its_type_when_its_column_gets_another` and `an_array_keeps_its_type_when_its_column_gets_another` in `whatif/tests/it/protocol.rs`.

**Cost.** None.
