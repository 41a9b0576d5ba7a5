# Equal parts, and the rounds of a recursion

Both rest on one small kind of node, a *copy*: another node's rows and changes under new names. It holds no memory, and shares that node's indexes.

## Equal parts

A plan is a tree, so each use of a `WITH` query was wired and patched by itself. The split already gives like aggregates the same columns and terms. It now does so for windows too.
The circuit then needs only to compare renumbered plans, from the leaves up and before it prunes.

To number values, so that parts which differ in their columns could be merged, was considered and dropped: where the split has not made them alike they read different terms anyway.
To take two tables of terms for one because their rows are equal would be wrong after a refresh.

`replay` at five million rows, off and on in turn, three times. In ms:

| Scenario | Off | On |
|---|--:|--:|
| `a_sector_changes_hub` | 7.7, 8.0, 11.3 | 4.3, 4.4, 4.4 |
| `listed_shippers_go` | 2.1, 3.0, 1.8 | 2.0, 1.1, 1.9 |
| `bulkier_economy` | 25, 19, 19 | 13.5, 13.4, 9.9 |
| `swap_a_landlord` | 3.7, 3.7, 4.0 | 2.1, 2.2, 2.0 |
| The hubs' circuit | 81 MiB, built in 600 | 40 MiB, 260 to 400 |

Those recordings are older than the sharing of windows, whose gain has not been timed. In a new capture of the hauliers' tender, two of the five windows become one.

## Rounds

| Option | Why not, or why |
|---|---|
| Run the touched partitions again | It cannot restart at a month, and a tree has no partition. |
| One table of all rounds, with each row's parent | It needs a patch of its own, beside that of rows. |
| **A node for each round of the baseline** | Chosen. A round is an ordinary pass, with links and marks. It restarts at the first changed row and stops where a balance is the old one again, for months and trees alike. |

The price is a fixed cost for each round that has a change, and a pass for each in whatever reads them. So there are at most 400, and beyond the eighth only while they average 64 rows.
The rest is a recursion that is run whole, and is skipped while its seed stays empty. Under `UNION` each round is joined with all before it, so there are at most 16, and none if equal rows can be told apart.

One customer's change to a balance of 3,000 customers over twelve months computes under 60 rows (`work.rs`).

Two recursions were written on the dairies' tables, since no workload has one: an allowance that is carried along twelve months for 8,300 farms, and commissions up a tree of sponsors.
Through the wire, with the service's crates not optimised, and in turn with `SET circuits = off`. In ms:

| Scenario | A scan | Rounds |
|---|--:|--:|
| One farm's allowance | 37, 29, 29 | 12, 12, 16 |
| … later, on a calmer machine | 30, 21, 24 | 6.5, 6.7, 7.9 |
| One scheme's | 31, 41, 43 | 20, 21, 20 |
| All | 49, 29, 66 | 23, 27, 16 |
| One sponsor's share | 8.1, 8.2, 9.3 | 7.8, 7.6, 8.0 |
| One farm gets another sponsor | 17, 17, 15 | 8.5, 14, 13 |
| All shares | 16, 14, 14 | 15, 15, 15 |

The first computes 38 rows in all. So its time is the fixed cost, of 0.15 to 0.25 ms for each round and 0.1 for each pass that reads one. That does not grow with the customers, but at this size it leaves a small tree no gain.
To read the changed rows of all rounds in one run would spare a quarter of it.

## Wrong guesses

- **That the step gives all of a recursion's columns.** One whose order shows has the round's number too. The property test drew none such, and the fuzzer of SQL crashed a build at its third case (650102).
- Texts that are cut into chunks and joined again name each buffer once for every chunk. Over rounds that grew without bound, to 24 GB in one test. A vector with over 4,096 buffers is now copied.
