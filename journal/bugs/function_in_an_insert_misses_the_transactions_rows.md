# In a transaction, a function in INSERT … VALUES does not see the rows that were just inserted

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A primary key is then committed twice. After ids 1, 2 and 3, `next_id()` gives 2. No constraint objects, and the table has two rows with id 2
for good.

**Cause.** A run of INSERTs waits in `Gathered` (load/src/gathered.rs). `Session::execute` writes them out before any statement but a `Command::Insert`, and it
asks before functions are written out. Only then does this one become a `Change` with a subquery, which reads the table, and checks its constraints
(`check_written`), without the rows that wait. Nor are those checked when they are written.

**Fix.** An `INSERT` that turns out to read, once its functions are written out, ends the run and is resolved again. Every statement but a plain `INSERT` asserts that no rows wait for a table in its scope.
To end the run at any call would have been simpler, and would have cost a synced file for each row of a batch that calls `gross($1)`.

**Test.** `uses.rs` (`a_function_in_an_insert_sees_the_rows_that_its_transaction_has_inserted`).

**Cost.** Such an `INSERT` is resolved twice. Duplicate keys that 0.6 has stored stay.
