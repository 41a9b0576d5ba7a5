# A `CHECK` told a grantee a column that `ALLOW` does not name

State: mended
Class: security
Found by: a tester (a model)

**How it showed.** She found each plan's cost to the cent, by bisecting on whether `SET rate = x` broke `CHECK (rate >= cost)`.

**Cause.** An admitted scenario was checked with no test of which columns the constraint reads.

**Fix.** The rule for [foreign keys](foreign_key_tells_a_hidden_tables_keys.md). It covers a unique key too, by which an `INSERT` tested whether a value is taken.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** A grantee's `INSERT` under a unique key needs a `BY` that names the key, and her `UPDATE` under a `CHECK` a line for each of its columns.
