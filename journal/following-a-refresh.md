# A circuit follows a refresh

## The problem

Circuits were kept by manifest, so each refresh built all of them anew. That takes 30 to 600 ms a level at five million rows, and scenarios scan meanwhile.
In the operator's hour five captures refresh every 15 s, so a busy holder never had one.

## The options

| Option | Why not, or why |
|---|---|
| Apply the change, and *advance* every node to a new baseline, with shared pages and small tails | This was the plan. It needs a rule for each kind of node, and for links, numberings and sorted leaves, all of which were being rewritten. Not built. |
| Two circuits: the old one without the touched customers, and a small new one | To leave customers out is itself a standing change. And a stage that runs once has no key to part by. |
| **Leave the circuit alone, and give each leaf a standing change** | Chosen. A refresh is then the same rules as a scenario, and no node knows of it. The price is that every scenario pays for all changes since the build. |

Three things keep that price down.

- The run without a scenario is kept. A node that the scenario does not reach takes its change from there.
- Terms that a merge has only moved are paired off by value, and are no change.
- The circuit is built again, while it still serves, once its scenarios have paid for a build. That is the rule for renting skis, so the whole is within about twice the best choice.
  Work is counted in rows and not timed, since a build at the lowest priority has no useful time. At a refresh it is also rebuilt if 32 scenarios would pay for that, or if it is a thousand builds old, as with a daily refresh. One that no scenario has asked never is.

A masked term is found in its leaf by its values, through a filter of lists. So a leaf may be copied and sorted without keeping where its rows came from.

## What it gains

One core, five million calls, committed levels. Each refresh adds 150 calls and deletes five. The first request comes at once; four each, in ms. The three programs ran one after the other, once, on a busy machine.

| | Usual | Built anew (59cdd347) | Followed in the background (1f2cfaf8) | … and the refresh waits for that (f9db2d42) |
|---|--:|--:|--:|--:|
| `itemised.refund_listed_calls` | 7.4 to 8.0 | 70 to 185 | 24 to 57 | 6.0 to 8.1 |
| `dearest_days.one_very_long_call` | 2.9 to 3.5 | 123 to 162 | 46 to 98 | 8.1 to 33 |
| `wholesale.change_carrier` | 4.1 | 4.3 to 11 | 6.1 to 10 | 6.1 to 10 |

The processor time after each commit went from 125, 235 and 70 ms to 30, 155 and 35.

**The aim, at most twice the usual, is met by the first, about by the third, and missed by the second.** Its circuit runs a touched customer whole, and new calls touch the heaviest: 600 terms behind cost 450,000 rows in every scenario.
We had expected a backlog to cost in proportion to its terms. Such a circuit is now rebuilt at each refresh, while it serves. Advancing it would do better.
The second column also shows that to follow in the background is not enough on one core, since the request competes with it, and does the same work.

## Purges

A followed circuit still holds the rows that were deleted. So it follows only a version with which it shares a segment, and a purge makes all segments anew.
A former version's circuit at first stayed for 5 s, and only if its name stood for an incremental refresh. [Now](room-for-circuits.md) it stays while the capture lists its largest segment.

## What it cannot do

A layer that was there at the build may be merged away. The circuit holds on to such segments up to 4 MiB each. After a larger one goes, or a third of the terms, it is built anew, and scenarios scan meanwhile.
A cached level goes with its version, as before.

## How it is checked

`tests/circuits/follow.rs` draws a plan, builds its circuit, masks, merges and adds terms, and holds five scenarios' rows and errors to a circuit that is built afresh.
Through the wire, one test stalls every build but the first and refreshes eleven times.
