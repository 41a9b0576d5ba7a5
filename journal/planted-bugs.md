# The first run of the planted bugs

[The check can fail](../docs/promises.md#the-check-can-fail): `promises/planted/run` caught all five of its bugs, with seed 1, at f8efae4.
Later runs are in [promise-runs.md](promise-runs.md).

| Planted | What the judge found |
|---|---|
| A skipped sync | After the first blackout a table could not be read, and health never returned to 0. |
| A commit on two copies | The same, after the first blackout that ruined two disks. |
| A shard left out | 405 of 2,099 answers differed from PostgreSQL's. |
| A shard counted twice | 5 of 1,978 answers differed. |
| A voter that returns without catching up | 215 checks found acknowledged writes missing. |

The judge of transactions was tried once on a real record that was falsified in seven ways, and caught each: a lost transaction, a refused
one that showed, a stale table, a stale capture, two snapshots in one transaction, a wrong number, and a capture that moved without a refresh.
