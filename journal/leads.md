# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- An error of encoding names no line, unless the file is in UTF-8.

## Could hang or starve

- A backup whose uploads of 10 MiB hang on one node succeeded only after 78 s.
- A cursor over long computed texts once took a node of 512 MiB to 656. With texts of 30 kB to 1 MB, four trials peaked at 267 to 478 MiB, within 15 of the same before [such texts came in pieces](bugs/long_text_that_is_written_twice_is_refused.md).
- A clone's `57014` came 13 s late during a zone's loss (seed 910273). The first load after one link is cut takes 5 to 16 s, also away from the cut. Writes once waited 5.5 s beside a clean stop.
- A client closed `/api/copy` with 200 kB of its body unread, and the statement before the `COPY` ran on for over 5 s. TCP may hold the close back behind those bytes.
- In records under faults, a timeout came 5.9 s late on a very busy machine (910902), and two `WI002` came before `unreachable_timeout` (910901).
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- A message `SELECT slow; INSERT …` on a retiring node, which cuts it off after `--drain-s` with no error code.
- The `PURGE` of a capture over a view after `DROP COLUMN`, if version 0.4 purged it after an `ADD COLUMN`: [its views were not recorded](bugs/second_change_of_columns_stops_a_purge_over_a_view.md). `REFRESH CAPTURE` records them.
- A `SEEK` with a NULL or a division by zero among its first 33 values, though it passes over later ones.
- `UPDATE … SET (a, b) = (SELECT …)` in a scenario, with `0A000`, which the manual does not list.
