# The declared type of an array parameter is thrown away, so `= ANY($1)` finds the wrong rows

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The members of a `timestamptz[]` lost their offsets beside a `timestamp` column.

**Cause.** Every array was taken as untyped text.

**Fix.** `Argument::Array` keeps the members' type. `= ANY($1)` is now described as taking an array, and since drivers
then send it in binary, that form is read. The trailing spaces of a `bpchar` parameter no longer count, and an `oid`
above 2³¹ stays positive.

**Test.** `an_array_keeps_the_type_of_its_members` in `whatif/tests/it/protocol.rs`, against PostgreSQL.

**Cost.** A capture made with such a parameter has a variant that version 0.2 does not read.
