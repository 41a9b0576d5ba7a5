# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- Under `DateStyle DMY`, `SET $s = '01/04/2026'` for a text parameter that the capture casts has the month first, as has an `UPDATE` of such a column. Version 0.4 refused both. A subquery with the alias `"stored SQL"` escapes the check of dates.
- `U&'\0000fence'` is taken for a text of six characters, though no text may have a NUL. That one spells [the mark of a fence](bugs/text_that_spells_a_fences_mark_becomes_null.md).
- `sum(DISTINCT x) + count(*)` gets a total in the workbench, since any sum plus a statistic passes for a bill.
- The workbench's upload may merge the rows of a CSV with unescaped quotes. Its test that a filter's rows can be followed counts as passed if it fails, or while it is stale.
- An error of encoding names no line, unless the file is in UTF-8.
- `Relation::select` may be wrong to drop a split key that is NULL.

## Could hang or starve

- A backup whose uploads of 10 MiB hang on one node succeeded only after 78 s.
- A cursor over long computed texts once took a node of 512 MiB to 656. With texts of 30 kB to 1 MB, four trials peaked at 267 to 478 MiB, within 15 of the same before [such texts came in pieces](bugs/long_text_that_is_written_twice_is_refused.md).
- A clone's `57014` came 13 s late during a zone's loss (seed 910273). The first load after one link is cut takes 5 to 16 s, also away from the cut. Writes once waited 5.5 s beside a clean stop.
- A client closed `/api/copy` with 200 kB of its body unread, and the statement before the `COPY` ran on for over 5 s. TCP may hold the close back behind those bytes.
- In records under faults, a timeout came 5.9 s late on a very busy machine (910902), and two `WI002` came before `unreachable_timeout` (910901).
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- A schedule, once a view with a harmless `*` is made again after `ADD COLUMN`, as dbt does.
- A message `SELECT slow; INSERT …` on a retiring node, which cuts it off after `--drain-s` with no error code.
- The `PURGE` of a capture over a view after `DROP COLUMN`, if version 0.4 purged it after an `ADD COLUMN`: [its views were not recorded](bugs/second_change_of_columns_stops_a_purge_over_a_view.md). `REFRESH CAPTURE` records them.
- Two large `LIMIT`s in a `UNION ALL` got `53200` at times, on 256 MiB.
- A sort under a `LIMIT` of up to 100,000 keeps its rows in a heap, which cannot spill. 90,000 rows of 200 bytes got `53200` in a test's node of 48 MiB.
