# Grants

**The problem.** Every user could read every table, and call records are personal data. Version 0.3 had grants, with three faults: they went by
name, nothing was checked at the commit, and a class without `BY` let a reader of sums pick out one row.

## Where they live

Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Grants | In the object's entry: they commit, are renamed and go with it, and the statement has it at hand | In the role's record, which a rename or a drop would have to change in the same commit |
| Roles | An id beside the name. Dropping a role writes to no entry | By name, as in 0.3, which swept all entries after a drop and again before the name was given out |
| Ids of migrated roles | 0, for accounts and owners alike, so the conversion of entries stays a pure function of entries | Reading the accounts first |
| Migrated users | Members of `pg_read_all_data` | A grant to `PUBLIC` on each entry, which new users would get and later tables lack |
| An analyst's own tables | In a schema that an administrator gives them | A schema made on first use, as in 0.3. It needs a quota, and lets anybody hide a table in a search path |

## Three checks

A right is judged on the entry that the statement found. A block, a stream of rows and a commit judge it again on the catalog of now. The commit's
swap expects the accounts and the entries that it read to be unchanged. Names are checked when a statement runs, and not when it is described: a session's
groups are renewed only then, so a refusal at `Parse` would have outlasted the `GRANT` that ends it.

## Ways to a row

All were found by reading or by trying the first build.

- 0.3 refused only `SET region = name`. A `CASE` in a new value picks rows as a `WHERE` does, so values are held to the `BY` columns too.
- A column may be computed from itself, unless it is a join's key: `SET id = (id - 2) * 1000 + 2` leaves one customer with a partner. `SET id = 2` tells as much, so [a key is set only under a line that names it](bugs/a_constant_key_singles_out_a_row.md).
  `least` and `greatest` can still build a test of any other column that may be set. To allow one use only would refuse `fee + fee * 0.1`, so the manual says it.
- A line that combines others lists all their columns in its `BY`, so only written lines count.
- Anybody can take a free name for a capture. Had `CREATE OR REPLACE` always kept the owner, as in PostgreSQL, an administrator's capture would have become theirs.
- A view lends by name, and a scope has only names. So a name is lent only if nothing but views reads it, and no scenario changes it.
- A `REVOKE` in an old snapshot found nothing to revoke, and would have merged as no change. Annotations count their revisions.
- A clone's owner could grant it, and read it once its tables are dropped. So cloning needs the tables.

Differencing cannot be closed: noise would close it, and break promise 2.

## Cost

Four users took turns at two tiny scenarios, 15 times 200 each, on a busy machine and with little optimisation. The node's processor time in µs a statement, as least and median:

| Scenario | The built-in administrator | Another | In `pg_read_all_data` | With the capture alone, through a group |
|---|---|---|---|---|
| Without `WHERE` | 514, 745 | 581, 728 | 642, 755 | 581, 803 |
| By a `BY` column | 548, 930 | 554, 947 | 630, 907 | 573, 897 |

The noise is larger than the differences, so this shows only that the check costs under a tenth there. No optimised build has been timed.
