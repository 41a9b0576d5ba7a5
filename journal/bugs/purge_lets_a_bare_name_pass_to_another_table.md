# PURGE let a capture's bare name pass to another table

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A capture had `FROM t WHERE EXISTS (SELECT FROM u WHERE k = 2)`, and `u.k` was renamed. After `PURGE TABLE u` its `k` was that of `t`. A `NATURAL JOIN` lost a key in the same way.

**Cause.** `check_same_meaning` looked only for a column of the same table that had taken the name.

**Fix.** It also fails if another of the tables has the old or the new name, and the definition has that name bare, or has `NATURAL`.

**Test.** `a_purge_lets_no_bare_name_pass_to_another_table` in `session/tests/it/versions.rs`.

**Cost.** Such a capture stays `unpurged` until it is refreshed, even if the bare name always meant the other table.
