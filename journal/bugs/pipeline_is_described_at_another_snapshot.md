# A pipeline's first statement is described at one snapshot, and run at another

State: open
Class: refused
Found by: `bugs/history.py`, seed 40010

**How it showed.** A client got "cached plan must not change result type" (`0A000`), prepared its statement again as drivers do, and got the same error.
A second `ALTER TABLE` had committed between its `Describe` and its `Execute`, with no `Sync` between them. No answer was wrong.

**Cause.** The implicit block begins at `Execute`. Before that, `Session::transaction` makes a new transaction for each message.

**A fix** would keep the snapshot of a `Describe` until the `Sync`. But a lone write must still be tried again after a conflict, which no statement of a block is.
And a driver may prepare with a `Flush`, and execute much later. It would then miss writes that were acknowledged meanwhile, which is worse than the error.
So would it if that snapshot were used only once the columns have changed, and an idle driver's snapshot would keep purged files. PostgreSQL avoids both by a lock.
To give the new rows under the described columns would hide an added column from a `*`, and cannot serve a dropped one. No fix was built.

**Test.** `bugs/open/refused/pipeline_is_described_at_another_snapshot.py`.
