# Hedges, fills and the order of work under load

On [200 machines](where-the-time-goes.md) hedges added load when there was least room, the busiest cluster made the fewest levels, and programs waited behind people's light work.
Two changes came of that. **Those to hedges and to the gate's order were built, and taken out again.**

## What stayed

| Change | Why | Measured |
|---|---|---|
| **A lasting level is made first** (`gate/fills.rs`). It is lasting if its capture is unlikely to be refreshed within five minutes. Such fills have a line of their own, on the node and at the gate, and neither rest nor are denied | It is paid for once. It waited behind the levels that each refresh orders again, for up to 20 s at its node's lock, and then drew lots with 200 nodes at the gate | Only the rule, by its unit test. The cause is by reading |
| **Scans are at niceness 11, upkeep at 16 and the copying of segments at 19.** They were at 7, 12 and 15 | At two to one, an everyday scenario waited for a core longer than it ran. Now it is five to one | Not these values. From outside, 14 and 19 took the everyday median from 7.2 to 5.9 ms, and the p90 from 14 to 10 (three runs) |

At 14 and 19 upkeep would equal captures, so a small write would lose its lead over them, and the two together would take 40% beside a scan. The cost of any lowering: other processes on a machine now take more from scans.
Two long passes can now run at once, one of each kind.

## What was taken out

The commits are "Hedge on a busy cluster only a holder that is far behind" and "Try other rules for the gate behind switches". The second chooses among the rules by the environment.

"While a line stands" proved a poor test for a hedge. One laggard makes a line stand at the gate, just when hedges are needed, and at a holder that is a third busy none may stand. So the trial went by the booked load:
from a tenth on, a request lags only after a floor and its price.

All figures are from the simulation. *Hedged* is the share of requests at seed 0, on 26 nodes of which one at a time is held up for up to 400 ms. The misses are those of the twelve seeds in `laggards.rs`.

| Rule | Switches | Hedged | Bounds missed | Seeds with a new miss |
|---|---|--:|--:|--:|
| As it is | `K_BUSY=100` | 8.9% | 28 | |
| A floor of 200 ms, which only ends the early hedges of light work | `K_FLOOR=200` | 3.4% | 25 | 3 |
| A floor of 700 ms | `K_FLOOR=700` | 0.04% | 36, and a twelfth seed refused a person | 6 |
| Light work is due by its price alone | `K_BUSY=100 K_PRICE=1` | | 27 | 5 |
| That, with the rules below and a floor of 300 ms | `K_FLOOR=300 K_PRICE=1 K_MODE=1 K_ANY=1 K_LATE=2 K_NOBURST=1` | | 27 | 4 |
| … and instead of a floor, no hedge while its sender has a line | `K_BUSY=100 K_OWNLINE=1` and the same | | 32 | 5 |

The further rules: a later tier's light work passes only in the time that earlier tiers leave (`K_MODE=1`). It yields after any refusal of an earlier tier (`K_ANY=1`), but not when that is merely late (`K_LATE=2`), and has no burst behind it (`K_NOBURST=1`).

On six nodes, with programs that ask for 30% of the time. One run each, at seed 0:

| People ask for | | As it is | By price | … with the first three of those rules |
|---|---|--:|--:|--:|
| 80% | Programs' p90 | 34 ms | 17 ms | 17 ms |
| 94% | Programs within 1 s; people refused | 88%; 2.4% | 100%; 0 | 94%; 0 |
| 130% | The same | 11%; 2.4% | 22%; 3.4% | 17%; 2.7% |

**Serving by price halves the programs' p90, and the floor of 200 ms more than halves the hedges.** Neither is worse over all twelve seeds. But each draws other cases, so some seed misses a bound that it had kept by a small margin,
and such a miss counts as a bug. Refusing a share gained nothing that could be told from noise.

## What stands in the way

- **[The open bug](bugs/waits_pass_their_bounds_when_holders_turn_slow.md) leaves no margin.** People's longest waits mostly lie between 1.6 and 2.7 s after a rack's loss, about a bound of 2. Any change to the order moves seeds across it, both ways. That bug has to be mended first.
- A program waits 4 to 5.6 s there under every rule. By reading: light work beyond its share becomes a scan, is let in because few are ahead, and is then due 4 s after people's. To refuse it instead would refuse a lone client that waits for each answer.
- A late hedge costs people their 2 s beside a holder that is far behind, since that takes 5 s to be relieved. A floor of 700 ms needs a quicker relief.
