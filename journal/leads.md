# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could lose data

- With three sides, `--give-up` may void what all opponents have settled, and not only the one that is named (`settled_by`).

## Could be wrong

- [One binary parameter that a scenario uses as a `date` and as a `timestamptz`](bugs/shared_date_parameter_moves_back_a_day.md) can pick other rows than PostgreSQL's two, for a client outside UTC.
- Under `DateStyle DMY`, `'{01\,04\,2026}'` and `to_date('01/04/2026' AT TIME ZONE ('UTC') || '', …)` differ from PostgreSQL beside a view.
- If a node dies just after it has restored a backup of an earlier version, `migrate::finish_restored` is left to the controller. Views and scenarios may be used before that.
- After an integer column became `numeric`, a statement's question gave 2000 where a plain subquery gave 1800. The question has today's type, and the subquery the capture's.
- An accepted capture's old terms may still meet new time-zone rules: in a `SELECT` that takes its zones from rows, around a question in `FROM`, or beside a newer capture.
- `SEEK` on a `real` keeps six digits, so 1234543 is called exact at 1234540.
- The watchdog starts before the folder is claimed, so it might probe another cluster's folder.
- A sweep with no points does not check a statement's question.
- A group's key or `min` of floats can be `0` in one answer of a capture and `-0` in the next.
- A scenario's outer join can insert NULL into a `NOT NULL` column that is newer than its capture.
- In `COPY`'s text format under `NULL ''`, a lone final backslash gives `''` and not NULL.
- Once Delta has widened a float to a double, 0.1 is 0.1 as a partition's value, and 0.10000000149 in a file.
- `COMMIT AND CHAIN` or `ROLLBACK AND CHAIN` after a failure keeps `READ ONLY`.
- `relaxed_sql` shows `"as stored"(…)` for a view whose table has lost a column.
- A `GRANT` can combine the options of several roles, where PostgreSQL picks one.

## Could hang or starve

- In records under faults, a `COMMIT` with a timeout of 0.9 s got `57014` after 10.2 s (seed 610583), a timeout came 5.9 s late on a very busy machine (910902), and two `WI002` came before `unreachable_timeout` (910901).
- A capture may still be unstoppable if its link to a restarted holder is cut.
- One lost piece voids a level that lies beside its shards, and the scans that follow starve its remaking. That may be why [scans back up](bugs/scans_back_up_during_repair.md). A trial showed it only at times, and its control has failed.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy long after it has returned. Five such captures, of 10 and 300 rows, did not.
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- A change with `((k*v > 0 AND v = 1) OR (k*v > 0 AND v = 2)) AND 8/(k*v) > 1`, since [a guard that can fail stays inside its `OR`](bugs/shared_division_leaves_its_guard_behind_in_the_or.md).
- `DROP ROLE a, b`, since one commit cannot remove several accounts.
- `ALTER TABLE … SET SCHEMA` to its own schema; `E'\xc3\xa9'`; a whole `BACKUP`, if one node has the folder mounted read-only.
- `DROP COLUMN … CASCADE`, if a view has the column in `RANGE 1 PRECEDING` or `substring(g FROM x FOR 2)`.
- After the upgrade from 0.4, a sound view with a list of names over a `COMPARE` of a `DISTINCT` capture.
- Open transactions, after a `cluster recover --etcd` of a catalog that was sound: it always raises the epoch.
- A `REVOKE` or `DROP` of a restored table: `RESTORE` does not check the bounds on definitions and on a table's captures, which the new cluster's catalog may have lower.
- A Delta table with two broken checkpoints, or a broken one after one of several parts.
- An upload with `sql_bytes` over 2 MiB and a large body, with a broken pipe in the place of its error.
