# Leads

Testers (models) read each of these in the code, or saw it once. None is proved. One that repeats gets a page in [bugs/](bugs/README.md), and one that is shown to be no bug leaves this list.

## Could be wrong

- `SameRuns` (`load/src/compact.rs`) may find a run at another place, where one write has made identical segments.
- `Relation::select` may be wrong to drop a split key that is NULL.

## Could hang or starve

- A client closed `/api/copy` with 200 kB of its body unread, and the statement before the `COPY` ran on for over 5 s. TCP may hold the close back behind those bytes.
- In records under faults, a timeout came 5.9 s late on a very busy machine (910902), and two `WI002` came before `unreachable_timeout` (910901).
- Writes stalled for 31 and 45 s when a loss of packets moved to another zone.

## Could be refused

- A sort under a `LIMIT` of up to 100,000 keeps its rows in a heap, which cannot spill. 90,000 rows of 200 bytes got `53200` in a test's node of 48 MiB.
