# Percentiles of large groups

## The problem

A percentile is a window, so all rows of a partition met on one node, and a grand total is one partition. `with_demand` has two percentiles of every customer's bill under a `ROLLUP`.
[On 200 machines](where-the-time-goes.md) it took 10 s alone, where each holder's share of the arithmetic is some milliseconds. It was left out of every run of the hour.

## The options

| Option | Why not, or why |
|---|---|
| Count equal values first | It is done where values repeat. A node's 50,000 bills hardly do within a group. |
| Take the least and the greatest of the shards' own percentiles as bounds | It suits any type. But a shard has only 100 rows of a small group, so a third of all rows would lie between the bounds, and each shard would sort. |
| Buckets of equal width between the extremes | One more round, and a single large customer puts all others into one bucket. |
| Buckets by a logarithm | Floats are computed a row at a time, and nothing promises that `ln` never falls. |
| **Buckets by sign, magnitude and two digits** | Chosen. It is exact arithmetic that a kernel can do, and needs no knowledge of the range. |

The rounds are a plan, made when a window is staged. So they have no operator or message of their own, and circuits wire them like any stages.
Nor is the rule for ranks written again: the rows outside the open buckets count as copies of their least value, and the usual percentile of counted values does the rest.

## What it gained, and a wrong guess

Four local nodes on four quiet cores, with three million customers under a `ROLLUP`. One run each; the second build was less optimised around the executors. The answers were equal.

| s | Before | In rounds |
|---|--:|--:|
| A scenario that changes every bill, after the first | 1.1, 2.0, 1.8 | 0.29, 0.37, 0.29 |
| The plain query | 1.1, 1.1 | **3.4, 1.7** |

The price is that the rows are computed three times, and we had guessed that two more passes cost a third of a sort. On the table executor they cost six times as much, which only more nodes make up for.
So the rounds are taken above a million rows in few partitions, and only if the nodes are enough: from two to three for a scenario, from six to nine for a plain query, and more where the rows are a small outcome of a large scan.

## What it leaves

Values that differ only in their later digits, such as dates or ids of one length, share a bucket and are all gathered, after two more rounds. A ranking of all customers is still on one node.
