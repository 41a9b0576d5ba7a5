# A stream of inserts keeps `ALTER TABLE` and `PURGE` from ever committing

State: open
Class: crash

**How it showed.** Beside six inserting clients, `ALTER … SET DEFAULT` ran until its timeout, and `PURGE` got `40001`
every time.

**Cause.** A commit reserves its names only after losing several times itself. These statements conflict at once, and
each retry of the statement counts from nothing.

**Fix.** None has been tried. A statement that has been tried three times could reserve its names before it takes its
snapshot.

**Test.** `bugs/open/crash/appends_starve_an_alter.py`.

**Cost.** None.
