# CREATE CAPTURE over a.fee(integer) fails because of b.fee(integer), which comes later in the path and is never called. 0.6 makes the capture

State: mended
Class: refused
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** It gets XX000 if that body's table is gone, and 0A000 if it reads a capture. If it reads a table, the capture pins that, and is stale after a
write to it. Control: b.fee reads nothing.

**Cause.** `functions_for` (crates/tables/src/functions.rs) gives a typed call the definitions of all schemas, hidden ones too, and a capture takes the
relations of them all.

**Fix.** The cause was wider than hidden functions: a capture took the tables of any overload, also in 0.6. Before a capture is made or refreshed, the binder
reports which definitions its calls have chosen. The others keep only their headings if they read a relation.

**Test.** `overloads::a_capture_reads_nothing_for_an_overload_that_it_does_not_call`.

**Cost.** A capture with several calls or overloads is bound once more. If a retyped column makes such an overload the better one, `PURGE` asks for `REFRESH
CAPTURE`.
