# A purge whose session was terminated gave an error that says that nothing was written

State: mended
Class: wrong

Found by: a tester who recorded clients under faults

**How it showed.** `pg_terminate_backend` met a `PURGE` as it refreshed its captures. Its client got `57P01`, though the table's older versions were gone for good.
`pg_cancel_backend` gave `WI004`, which says so.

**Cause.** The end of the session took the place of every error but `40003`.

**Fix.** It spares `WI004` too (`Connection::fail` in `server/src/wire/connection.rs`). The session ends after that error.

**Test.** `bugs/mended/terminated_purge_hides_its_effect.py`.

**Cost.** None.
