# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- By reading, if a function with a quoted body reads a table that is then renamed and replaced, the plain call in `relaxed_sql` reads the new table.

## Could be told better

None of these is a wrong answer. The last two follow the rules for [empty files](../docs/loading.md#paths) and for [slots](bugs/infer_refuses_a_time_that_may_be_a_slot.md).

- An error of encoding names no line, unless the file is in UTF-8.
- A node that distrusted its own etcd's certificate once did not say so within 25 s, on a busy machine. Its log had only "an attempt to connect has just failed", which that of 0.4 has too.
- A node whose disk has failed gives its clients' writes a bare `58030`, which the manual explains only as an unreadable record.
- An empty `part-2` beside `part-1.parquet.1` is passed over in silence. An empty `_DONE` beside `000000_0` draws a notice at each read.
- `INFER` loads `09:00-05:00` into a `timestamptz` as a time with an offset, though it could be a shift.

## Could hang or starve

- A backup whose uploads of 10 MiB hang on one node succeeded only after 78 s.
- A cursor over long computed texts once took a node of 512 MiB to 656. With texts of 30 kB to 1 MB, four trials peaked at 267 to 478 MiB, within 15 of the same before [such texts came in pieces](bugs/long_text_that_is_written_twice_is_refused.md).
- A clone's `57014` came 13 s late during a zone's loss (seed 910273). The first load after one link is cut takes 5 to 16 s, also away from the cut. Writes once waited 5.5 s beside a clean stop.
- A client closed `/api/copy` with 200 kB of its body unread, and the statement before the `COPY` ran on for over 5 s. TCP may hold the close back behind those bytes.
- In a record under faults, a timeout came 5.9 s late on a very busy machine (910902).
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.
- Several `REFRESH`es of one capture made each other start again for 35 to 70 s, on a busy machine. One got `40001` at its fifth attempt (940108), and one took 71 s beside a lossy zone (940103).
- A node took 8.5 s to exit after a drain of 30 s, where the systemd unit allows 45 in all. The first write after `cluster recover` once took 18 s.
- By reading, a kill has the migration begin `record_calls` again from its first view.
- A join of 255 tables of two rows took 5 to 9 s.

## Could be refused

- `sources('k', 't', '')` gets `54001`, as if it were nested too deeply.
- A user's function in the condition of `why_not(…)` gets `42883`, as if it did not exist. It was seen once, in a view.
- By reading, once a laggard has lost its shards, a hedge's `53200` fails a statement that the laggard would have answered (`cluster/src/gather/cover.rs`). Only a lost level is meant to.
- By reading, a dead coordinator's bookings of 2 s or more still make the gate refuse other long statements until they lapse. [The probe](bugs/dead_coordinators_bookings_refuse_an_idle_cluster.md) is only for shorter scans.
- A clone was missing just after one of three nodes was killed. The script had not looked at the outcome of its `CREATE`.
- A message `SELECT slow; INSERT …` on a retiring node, which cuts it off after `--drain-s` with no error code.
- The `PURGE` of a capture over a view after `DROP COLUMN`, if version 0.4 purged it after an `ADD COLUMN`: [its views were not recorded](bugs/second_change_of_columns_stops_a_purge_over_a_view.md). `REFRESH CAPTURE` records them.
- A `SEEK` with a NULL or a division by zero among its first 33 values, though it passes over later ones.
- `UPDATE … SET (a, b) = (SELECT …)` in a scenario, with `0A000`, which the manual does not list.

## Could go unnoticed

- No test demands that `divide` in `cluster/src/gather/cover.rs` runs. One should read rows through a holder that lacks one of its shards.

## From the testers of 0.6, and of the first fixes of 0.7

Each was seen once or read in the code, by a model. Most ran on an unoptimised program.

- **Could be wrong.** `SELECT NOT (a > 1) … GROUP BY ROLLUP (a > 1)` gives NULL in the total row, where PostgreSQL gave true. `to_jsonb(t) ->> 'rate'` in a scenario is NULL, and no `42703`, if `rate` is newer than the capture.
  `CREATE TABLE AS` drops the limits of `nullif(array, …)` and `ARRAY(SELECT …)`. `SERIALIZABLE` may miss a lake's changes, and the listings behind `GRANT … ON ALL TABLES`.
  A Delta commit of several blank lines is passed over. A folder `day=…22:00Z` loads into a `timestamp` as the day before. Under `INFER`, JSON's keys `t` and `T` are one, and a later file's `n` or `0` goes into a `boolean`. pandas' `partition_cols` with a range index gives NULL ids.
  Captures of 0.6 over a folder with an inner level of a pandas index, or over a Delta table with an empty commit, are not put in doubt.
- **Could be lost.** After a recovery from a voter that its disk had stopped, whose node lived on, the two sides did not dispute unless the others wrote after the cut. So `--give-up` may never check its files.
- **Could starve or be refused.** An analyst's refresh took up to 49 s beside inserts on crowded cores, against an administrator's 2.5 s, since only the latter gets a turn. `under_replicated` stayed above 0 for two minutes while starved nodes limped, and repair once logged "no intact copy".
  One unreadable entry may fail every `BACKUP`. 900,000 blank lines in a CSV of 100 columns, and a Delta table of 95,000 files, get `53200` on 512 MiB. A retiring node once cut off a message without an error code.
- **Differs from PostgreSQL.** A foreign key's error comes before that of `RETURNING`. `DECLARE` in a pipeline, and `TRUNCATE` under a cursor, are accepted. A whole-row `CHECK` of 0.6 blocks `ALTER … TYPE`.
- **Of overloads.** With both, `f(varchar_array[1])` takes `f(text)`, and `relaxed_sql` casts a `varchar` parameter to `text`. A clone gets `42501` for a hidden overload's table. A capture's definition shows `a.b.f(n)`.
- **Of loads.** Under `INFER` JSON's `"0"` beside `"0.00"` makes amounts text, `+1.5` is a stray, and a company called `Total` can be refused. Spark's timestamps in lists, and Delta's checkpoints, are read in batches of any size.
- **Not tried by a tester:** waiting for memory under mixed load, and the cold start of four voters.
- **Of orders and explanations.** `FROM t, generate_series(…) LIMIT 5` no longer streams: 0.4 to 2 s on 20,000 rows, against 0.016 s. A scenario gets a new `WI001` if a borrowed edit reads a parent's column that the child's capture lacks.
  `SELECT id, unnest(tags)` of an empty list gets `no_source`. `row_number() OVER ()` in a recursion's step loses the seed's order.
- **Of checks and arrays.** With an empty seed, PostgreSQL fails in a materialised query that the step joins, and we do not. `code = (coalesce(texts, '{}'))[1]` gets `0A000` for trailing spaces.
  Under `SERIALIZABLE`, to insert and then update a child gets `40001` if another inserts into its parent.
- **Of speed.** With one core, `reprice_every_plan` took three times as long as with two. Without AVX-512 the fused groups gain only a tenth. `whatif.health` takes every node 45 ms after a loss, and each query that finds a copy missing starts a survey.
- **Of 96 machines.** After a rack's loss, two nodes' repair each warned once that a segment had no reachable copy. The rows were all there at the end, and nobody has looked whether those segments were garbage.
  A rerun that deletes customers still seems to shuffle all calls.
