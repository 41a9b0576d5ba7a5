# A foreign key told a reader the keys in a table that she may not read

State: mended
Class: security
Found by: a tester (a model)

**How it showed.** With `SELECT` on `staff` alone, `WHAT IF (DELETE FROM staff WHERE id = N)` failed just for the ids in `dismissals`. A supposed `INSERT` into a child tested a hidden parent's keys.

**Cause.** The check read the key's other table without any right to it.

**Fix.** Before a constraint reads anything, the asker has to be one who [may know each column that it compares](../../docs/access.md#constraints). Otherwise she gets `42501`, whatever the rows are.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** To suppose that a parent's rows go takes `SELECT` on its children, or a line of `ALLOW` that names their key.
