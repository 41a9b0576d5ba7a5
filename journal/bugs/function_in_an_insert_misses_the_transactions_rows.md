# In a transaction, a function in INSERT … VALUES does not see the rows that were just inserted

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A primary key is then committed twice. After ids 1, 2 and 3, `next_id()` gives 2. No constraint objects, and the table has two rows with id 2
for good.

**Cause.** a run of INSERTs waits in `Gathered` (load/src/gathered.rs). `Session::execute` writes them out before any statement but a `Command::Insert`, and it
asks before functions are written out. Only then does this one become a `Change` with a subquery, which reads the table, and checks its constraints
(`check_written`), without the rows that wait. Nor are those checked when they are written.

**Fix.** None yet.

**Test.** `bugs/open/wrong/function_in_an_insert_misses_the_transactions_rows.py`, which is expected to fail.
