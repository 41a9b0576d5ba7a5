# A stream of inserts keeps `ALTER TABLE` and `PURGE` from ever committing

State: mended
Class: crash
Found by: not recorded

**How it showed.** Beside six inserting clients, `ALTER … SET DEFAULT` ran until its timeout, and `PURGE` got `40001`
every time.

**Cause.** A commit reserves its names only after losing several times itself. These statements conflict at once, and
each retry of the statement counts from nothing.

**Fix.** A statement that has lost three times claims precedence on the names at stake, those that it read under
`SERIALIZABLE` too, before it takes its next snapshot. Commits to them that have yet to begin wait for it
(`load/src/precedence.rs`). `PURGE` is now tried again like any other statement. A block is not: its client gets
`40001`, as before.

**Test.** `contention::a_stream_of_writes_starves_no_statement`.

**Cost.** Other writers of those names wait for such a statement: for about as long as it runs, or two seconds if its
node dies.
