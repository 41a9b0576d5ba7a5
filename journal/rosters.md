# No request grows with the cluster

`UPDATE customers SET plan_id = 7 WHERE customer_id IN (SELECT customer_id FROM at_risk)` had all of `at_risk` written into its plan. With the list of 999 nodes that was
47 MB and 0.8 s for each holder, and 3.9 s for the coordinator, every two seconds of the operator's hour. No trial on few nodes showed it, since their lists are short.

| Option | |
|---|---|
| Split the literals by shard | Not built. It frees the holders, and leaves the coordinator its seconds. |
| Keep the list in the coordinator's cache, and send only its name | Not built. Among a thousand coordinators nearly every request is the first on its node. |
| Leave the subquery a join | Not built. The term executor reads no table's files, so 15 million terms would go to the table executor. And a change would be no function of one row, which all of `provenance` presumes. |
| `Members` that are not read yet | Not built. Some twenty places look into an `IN` list, and each would take it for empty. |
| A function of its own, `Among(Roster)` | Chosen. What does not know it treats it as any opaque test. |

A roster is a table's version and a plan that picks its distribution keys. It travels inside the expression, so it needs no input of the stage, and a statement that travels beside a plan can have one too
(`Dataflow::read_rosters`).

**Which keys a run needs** is proved from the stage's plan: the tested column is a scan's distribution key, passed on unchanged. Then the run reads the roster in its own shards, and in those of the scan's split keys.
Anything else gets the whole list, from the coordinator, as before. So a wrong guess of the planner's costs time, and no answer rests on one.

**Who cannot compute with it.** The evaluator's meter counts in a sample, and uses a hash of the key that lets as many through. Constraints' rows at hand count as unread. Any other evaluation declines, which only shortcuts meet.
Sweeps and `WHY NOT` compute with statements themselves, so they still get lists.

Wrong at first: one walk of the plan found the tests and another put the lists in, and the two go in different orders. It took two tests in one stage to show.

## Totals

A refresh keeps an aggregate's totals if its groups are few. That was estimated from the columns' ranges, so one call dated years ahead made `bills` seem to have a group for each call, and every refresh read all calls.
Now an estimate can only say yes. If it says no, the groups are counted once, in a twelfth of the shards, and the capture remembers that it has counted.

## What they gain

Three nodes of one core and 2 million calls, one run each. Version 0.5 is optimised, and **the new build is not.**

| With the list of so many nodes | 6 | 24 | 200 | 999 |
|---|--:|--:|--:|--:|
| A holder, ms: 0.5 | 6.9 | 14 | 93 | 438 |
| … now | 9.7 | 6.5 | 5.4 | 11 |
| Between the nodes, kB: 0.5 | 478 | 1,634 | 13,172 | 65,456 |
| … now | 105 | 77 | 77 | 127 |
| The coordinator, ms: 0.5 | 19 | 44 | 476 | 2,625 |
| … now | 27 | 28 | 60 | 201 |

The coordinator's time still grows. The likely cause is that so few customers are merged on one node, where a stage tests the whole list; that was not checked.
A stray date took a holder's part in a refresh of `bills` from 36 ms to 184, and now from 46 to 49.

Wrong too: a roster inside `Function` made every expression larger. It is boxed.

## Left

- Lists that are not of the distribution key, and lookups (`UPDATE … FROM` with values), still travel whole.
- Terms that have the key twice, from both sides of a join, are proved only by the column that they are distributed by.
