# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- A group's key or `min` of floats can be `0` in one answer of a capture and `-0` in the next.
- A scenario's outer join can insert NULL into a `NOT NULL` column that is newer than its capture.

## Could hang or starve

- One lost piece voids a level that lies beside its shards, and the scans that follow starve its remaking. That may be why [scans back up](bugs/scans_back_up_during_repair.md). A trial showed it only at times, and its control has failed.
- A capture of a `CUBE` of 12 keys with `WHY NOT` leaves its node busy long after it has returned. Five such captures, of 10 and 300 rows, did not.
- Above 48 nodes, loads may be refused when a whole zone's disks fill.
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- `DROP ROLE a, b`, since one commit cannot remove several accounts.
