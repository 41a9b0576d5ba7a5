# Zones

**The problem.** Machines fail by the rack, and copies were placed without regard to that. With a third of 21 nodes lost, no scan and no write was answered in time.

## How many zones a commit needs

| Option | |
|---|---|
| Three, unless the map has one as down | Not built. A zone that is half alive, or whose disks are full, would stop all writes, which is what zones are meant to prevent. |
| **Aim at three, and require two** | Chosen. Copies in two zones survive the loss of any one, and that is the promise. |

`Map::are_enough` is the one test. It asks for no more than a shard's holders can give: otherwise a commit would make a copy in another zone, repair would shed it as surplus, and the last look would never end.

## Placement

Version 0.3's rule for one group is kept: a copy in each of three zones, unless that gives a node over twice its share. So the first node of a new or returning zone is not sent everything.

That is not enough for a cluster that gets its zones later. Its groups were made in the order of addresses, and so may each lie in one rack. So groups trade nodes until each has its share of every zone.

| A group trades when it is off its share by | The fullest node, with zones of 100, 50 and 50 (16 would be even) |
|---|--:|
| two nodes | 28 shards |
| more than one | 28 |
| **one** | 24 at most |

Lost nodes count towards the shares, so that a zone which returns node by node sets off no trades. A shard goes to the group of most of its holders, and no longer to that of its first.

With 25 racks of 40, a rack's nodes are in different groups. Its copies are then made anew by over 300 nodes, of which none takes more than three shards.

Zones begin to count when the last node has one, so a rolling restart moves the data once. In 0.3 they also ceased to count when one node came without, so a forgotten flag undid them all. Such a node now has a nameless zone, and `survives_a_zone` is false.

## Voters

0.3 moved them by code of its own. Here a better zone is only a reason to add a sixth voter, and the succession then removes one from the fullest zone. Candidates are asked from every zone, since the one with the fewest votes may be the one that has just failed.

At first a zone could get every vote. Then [a cluster that was stopped node by node](bugs/one_zone_gets_every_vote.md) had its whole catalog in the zone that stopped last.

| A zone may have | |
|---|---|
| Three votes | Not built. Every acknowledged write would be in two zones' logs, but one zone alone would take no write, and zones of 7, 1 and 1 would lack a voter whenever a small one is down. |
| **Four** | Chosen. It matters only while one zone alone is up. |

## Measured

One run of 21 processes in three zones, on a machine with a load average of about 100. Each zone in turn was killed for 30 s under load, each time with two voters.

| | First | Second | Third |
|---|--:|--:|--:|
| Scans answered within 2 s during the loss | 294 of 294 | 264 of 264 | 275 of 275 |
| The longest wait of a write | 14 s | 15 s | 20 s |

A write waits for a successor, since it needs four voters and three are left.

On four cores, 110 processes in 22 racks formed in 37 s, with voters in five racks though all seeds were in one. When that rack was killed, a scan took 0.7 s and a write 11 s, and after 24 s another rack could have gone.
Repair was not timed with real amounts of data.
