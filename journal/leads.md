# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- Spark's default CSV, `"plan \"Gold\""`, loads as `plan \Gold\`, and its intervals as numbers.
- Folders `app=1.1` and `app=1.10` become one group. A folder table leaves out files under `_late/` without a word.
- A question inside a scenario's statement reads a captured table as it is now, and a plain subquery there as it was captured. A sweep's axis reads today's too, so step 3 of `docs/pricing.md` mixes two versions.
- The constants that `WHY NOT` suggests ignore NULLs, and the second use of a `WITH` query.
- `MERGE` computes its source more than once.
- After a crash in `REFRESH CAPTURE a, b`, only `a` may be listed as failed.
- A `varchar(2)` default of `'ab   '` stays `'ab'` after a change to `text`.
- `unique::plain` may think that a cast of large integers to floats keeps them apart. A sort-merge join compares intervals as text. A distribution key can be altered to `float8`.
- In [26 questions about a few customers](fuzzing.md) we answered where PostgreSQL failed. Nobody has looked whose row fails.
- `pg_export_snapshot()` gives an empty text.

## Could leak

- In an open transaction, an owner whose right was revoked reads a dropped table through `sources()`.
- A broken view's hint gives its text to anybody. A view answers though its owner may not read the table.
- Two grants of roles at once may make a cycle.

## Could hang or starve

- One lost piece voids a level that lies beside its shards, and the scans that follow starve its remaking. That may be why [scans back up](bugs/scans_back_up_during_repair.md). A trial showed it only at times, and its control has failed.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy long after it has returned.
- Shuffles may be refused when a whole zone's disks fill (`LEFT_OUT_MAX`).

## Could be refused

- `DROP ROLE a, b`; `BETWEEN SYMMETRIC`; a bound parameter in a question in `FROM`; `SEEK` on a median; `ALLOW (SCENARIO s)` after a rename; a sweep of 20,000 points on 512 MiB.
- The file that `COPY … TO 'x.parquet.gz'` writes; a Delta table with a half-written checkpoint; a folder table with a hidden column of two types.
