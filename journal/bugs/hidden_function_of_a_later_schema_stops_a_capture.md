# CREATE CAPTURE over a.fee(integer) fails because of b.fee(integer), which comes later in the path and is never called. 0.6 makes the capture

State: open
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** It gets XX000 if that body's table is gone, and 0A000 if it reads a capture. If it reads a table, the capture pins that, and is stale after a
write to it. Control: b.fee reads nothing.

**Cause.** `functions_for` (crates/tables/src/functions.rs) gives a typed call the definitions of all schemas, hidden ones too, and a capture takes the
relations of them all.

**Fix.** None yet.

**Test.** `bugs/open/refused/hidden_function_of_a_later_schema_stops_a_capture.py`, which is expected to fail.
