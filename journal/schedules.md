# Captures that refresh themselves

**The problem.** Version 0.3's `REFRESH EVERY` followed names: after a table was renamed and an empty one took its name, the capture emptied itself. Every node also listed all entries each second.

| Question | Not built | Chosen |
|---|---|---|
| Where the schedule is | A value in the catalog, which `DROP` and `RESTORE` would have to keep in step | In the capture's entry. To change it writes a manifest, and so empties the capture's cached levels. |
| Who refreshes | The controller, which would coordinate them all; a lease for each capture | The first holder that is up of the shard that the name hashes to. Two may overlap, and the commit settles that. |
| A name that has changed its meaning | Following the id in silence, which shows last month's table as current | It stops, and `refresh_error` says why. |
| How far behind | The time since the first write that it lacks, which no version records | Its age, while it is stale. After a quiet weekend that is large for as long as one refresh takes. |
| A client's `REFRESH` that meets the schedule's | `40001` | The schedule waits while the name is pending, and the client's is tried again if it loses all the same. |

**A wrong guess:** that a view is unchanged if it is written out to the same text. `ADD COLUMN` beneath it changes that text, and stopped the schedule.
The schedule now records the views' own queries, and the ids that they use.

**Measured** once, at `opt-level = 1` on a busy machine. With 100 idle schedules of a second, a lone node went from 16 ms of processor time a second to 36, and all 100 followed an insert within 1.3 s.
Each looks at a few names in memory five times a second; waking them by the catalog's notices would save that. On six nodes, 35 refreshes, grants, alterations and clones raced such a schedule, and none failed.
A clone took 9 ms on one node and 93 on five, where the capture took 518 and 1,233.
