# Holding whatif to PostgreSQL

`whatif-bench fuzz --seed S --cases N` makes a case from each seed: tables, a query, classes and twenty scenarios. The
plain query, the baseline and each scenario are compared with a PostgreSQL rerun in names, types, values, order and the
class of the error. PostgreSQL also decides, from the rows that each statement really changes, whether `WI001` is due.
A difference is shrunk to a script, and once fixed is kept in `crates/whatif/tests/golden`.

## Results

One node, `--seed 100000 --cases 5100`, with the fixes of e40e29c: 101,600 scenarios and **no difference**.

| Scenarios | Verdict |
|---|---|
| 56,766 | the same rows |
| 31,520 | the same answer, without rows |
| 6,430 | an error of the same class |
| 6,714 | `WI001`, as was due |
| 16 | equal by value, with other trailing zeros |
| 41 | a statement fails in PostgreSQL, and we report an error of another class from the same scenario |
| 105 | we failed where another of PostgreSQL's plans could |
| 8 | PostgreSQL failed on a value that the answer does not need |

**Refused:** 9 of the 5,100 captures (0.18%), all for a subquery written both in `GROUP BY` and outside it, and no
scenario. Of the answers with rows, 3,645 came by the factorised route, 375 by correction, and 10,242 had a stage on the
general executor.

Those seeds had shown bugs 8 to 11 below, so they are not a fresh sample. On fresh ones (`--seed 200000`), 101,480
scenarios had no difference and 0.22% of captures were refused. One of those cases did not load: the fuzzer's own
`INSERT` passed the limit of 2 MiB on a statement, so it now sends at most 5,000 rows at a time.

Five nodes, `--nodes 5 --seed 10000 --cases 1500`, a little before c1f49da landed: 29,920 scenarios and no difference.

One node, `--cases 2500` from seeds 500000 (at e79ad05) and 600000 (at f6d23d9): bugs 12 and 13, which 9cee608 has too, and no other difference.

## The bugs

| | Found | What was wrong | Script |
|---|---|---|---|
| 1 | first run | A union of whole and sharded rows had no input for the first shard (`XX000`). It was fixed meanwhile. | `union_of_replicated_and_sharded` |
| 2 | seed 1279 | **A wrong answer.** The optimiser dropped `id IS NOT NULL` because the column had no NULLs when captured, though a class could set it. 44e8cfe. | `null_test_on_a_column_that_changes` |
| 3 | 271, 2125 | We folded `to_char` and casts of dates to text, so a value too long failed with no row to get it. PostgreSQL does not fold them. 44e8cfe, aa8b6b5. | `stable_function_on_no_row` |
| 4 | 1173 | A value that can fail was computed on one side of a product whose other side was empty, and the capture failed. aa8b6b5. | `failing_value_over_an_empty_product` |
| 5 | 664 | `- -2147483648` overflowed; it is a `bigint`. aa8b6b5. | `twice_negated_literal` |
| 6 | 1189 | `WHERE a / b > 1 AND b <> 0` in a statement divided by zero, and a NULL guard did not guard. c08fdae. | `cheap_guard_written_last` |
| 7 | 1641 | A subquery repeated outside `GROUP BY` was called invalid SQL. It is now refused by name, not computed. c1f49da. | `subquery_repeated_in_group_by` |
| 8, 9 | 100515, 101685 | Our copy of PostgreSQL's costs left out casts of integers, and took `NOT IN` for one conjunct. e40e29c. | `cost_of_conjuncts` |
| 10 | 103033 | `nullif` of a NULL parameter was not folded, so a division beside it ran. e40e29c. | `nullif_of_a_null_parameter` |
| 11 | 104163 | `IN ((SELECT …), x)` was a syntax error. e40e29c. | `list_led_by_a_subquery` |
| 12 | 601882 | The NULL of `x / y NOT IN (NULL, 1)` was taken for a cheaper conjunct, so a statement that divides by zero passed. 98a32a2. | `failing_value_before_a_list_with_null` |
| 13 | 601608 | A scalar subquery of several rows was a join's key, and so raised `21000` though there was no group to test. | `scalar_subquery_beside_no_rows` |

The generator changed between them, so a seed replays its bug only at the commit before the fix.

## Errors that depend on the plan

Ignoring every case in which only one side fails would hide the typical mistake of a capture: computing on rows that
the query never reaches (bug 4). So PostgreSQL is asked further questions, which `fuzz/plans.rs` describes. They are
necessary conditions and not proofs, so the excused cases are counted apart, and `--picky` shrinks them to be read.

Reading them found bug 6. I had assumed that a statement's conjuncts may run in any order, and excused them. But
PostgreSQL sorts them by cost, the same way every time. Statements now get no excuse, which then showed bugs 8 and 9.

Two differences were the judge's own. It held `varchar` and `text` to be different types, where the promise covers names
and values and whatif has one type for text; they now count as one. And a stand-in renamed a column without an alias,
so there the names are now held to PostgreSQL's description of the query.

## The excuses, read again

The judge above excused 170 outcomes, and it compared errors only by their class, so that `22012` passed for `22003`. Two
of its excuses asked PostgreSQL nothing: any trailing zeros passed, and so did any error of any statement. Now:

- An error must have PostgreSQL's own code, or one that a probe raises.
- If a statement fails in PostgreSQL, we must raise an error that this same statement raises on some single row.
- Trailing zeros may differ only in a column in which PostgreSQL's own change when the planner's settings do, when the
  tables are rewritten in one of 26 other orders, or when unions are read backwards. The same reruns may now excuse other
  rows, where five settings did before. That is looser, so it has its own line in the report. It was never needed.

The same 5,100 seeds (the generator has changed a little since) gave 101,780 scenarios, and:

| Scenarios | Verdict | Why it stays |
|---|---|---|
| 3 | **a difference**: `SET k = NULL, id = id * 2000000000` gave `23502` for `22003` | Fixed: PostgreSQL computes a row's values, in the order of the columns, before it checks any (`values_before_constraints`). |
| 27 | the failing statement raises our error on another row | Rows have no order in a cluster. |
| 5 | we kept another of several equal numbers | Likewise. In one of them it was the other branch of a `UNION`. |
| 118 | we failed where another plan would | They come from about a dozen queries, each asked twenty times. |
| 8 | PostgreSQL failed on a value that the answer does not need | To fail too, we would have to compute what nobody reads. |

I had guessed that most trailing zeros were bugs in the scales of sums. None was. Of the 118, those that were read had a
failing row that a `LIMIT`, a later condition or an empty join drops. One kind is really ours: a subquery that no row asks
for is computed all the same, where PostgreSQL waits for the first row. The README says so beside the promise.
(The table executor has since learnt to hold such an error back within one stage.)

A probe stops at its first error, so with exact codes it hid a second one on a later row (seeds 701120, 701487). It now also runs on the
other orders of the rows. One false alarm is left, in 49,401 fresh scenarios: a `GROUP BY` of equal numbers over a window, whose sort fixes
the order in which PostgreSQL meets them (seed 701764). In 29,761 more there was another: two groups that fail in two ways, which
PostgreSQL's hash table gives in one order however the rows lie (seed 711420, at 76250e2).

## Planted bugs

Six bugs were put into one build, each behind a switch, and never committed. Each got seeds 0 to 599, as in CI.

| Planted | Differences in 11,900 scenarios |
|---|---|
| `DELETE` also removes rows for which its condition is NULL | 265 |
| Scopes are not checked | 290 |
| Half a cent rounds towards zero, in one kernel | 196 |
| A statement is not tried on the rows that the query filters out | 32 |
| Terms are pruned with `>` for `>=` at the end of a parameter's domain | 1 |
| A correction keeps a group whose last row has gone | 0; and 9 in seeds 600 to 1,999 |

The pruning bug at first survived 600 cases: parameters seldom met a value in the data. They are now drawn from the
column that they are compared with (cd23e35). The last two lines show that CI's slice is too short for the rarer routes.
After a change to those, run thousands of cases.

## Making cases worth running

At first 1,503 of 3,300 requests had rows; milder conditions raised that to 2,055. About a third of the answers are
still empty. Small tables are always merged and read directly, so cases draw the settings that choose a route, and the
routes are counted from `EXPLAIN WHAT IF`. Even so only 16 of 29,860 scenarios were corrected. With *tariffs* (sums of
products over key joins, and statements that pick one row) it was 197 of 49,880.

## TPC-H

`whatif-bench tpch --scale 1`, at abfe175: all 22 plain queries, 22 baselines and 88 scenarios equal PostgreSQL's. The
machine's 32 cores had a load of about 100, and each statement ran once, so the times are rough. The median scenario took
10 ms, 55 times less than our own plain query. The worst (q18, q17, q4) gained almost nothing. The median capture took
2.9 times the plain query, and the worst (q11) 17 times. The tests run scale 0.01, on one node and on five.

## A floor for shrunk batches, tried and taken back

Seed 3030182 at 691e46e took over a minute to sort 6,000 rows of texts. DataFusion's sort copies a text column's list of buffers
for each batch that it gives, which is quadratic in the batches, and shrunk thresholds make batches of 16 rows. A floor of 256 rows
(a969609) made it 0.3 s, but then the fuzzer's small tables no longer crossed any batch's boundary. The floor is 16 again, so such a
case can still time out. What the same sort costs on millions of long texts has not been measured.

## 205,863 scenarios at d818ea3

Eight runs of `whatif-bench fuzz --seed 40N0000 --cases 1300`, for N from 0 to 7, reported six cases.

| Seed | What it was |
|---|---|
| 4051095 | **A sweep that never ended.** Its points were futures in one buffered stream, which stand still while an earlier point's rows are read. Some held the permits that those rows needed. Each point is now a job of its own. We had taken such timeouts for slow joins; the node's idle processor showed otherwise. |
| 4000596, 4060447, 4070357, 4071285 | `GROUP BY` kept another of two equal numbers, such as 0 and 0.000, which the README allows. The judge excuses that only if it can make PostgreSQL change too, and cannot reorder a `UNION ALL`. The last was not shrunk far enough to be sure. |
| 4010758 | `ROLLUP` over two keys that a join makes equal. As shrunk, only the order of rows that tie differs. |

With `--nodes 3` (3,980 scenarios) and `--with-changes` (13,405) there was no difference.

The test with changes had seeds 2000 to 2059. Once the generator drew floats, none of those was answered by a rerun, and the test's check
of its own coverage failed. It now has ten more.

## Two more questions for PostgreSQL

The five false alarms above, and two more of the same kinds (seeds 9200067 and 9200680), had two causes, and each is now put to PostgreSQL.
A query with grouping sets is also run with its sort outside a subquery, where PostgreSQL 15 cannot wrongly drop a key from it. And where
only trailing zeros differ, the outer query is also run on the capture's rows in reverse. Neither excuses a row or a value that PostgreSQL does not give.
The second can excuse a spelling, and that excuse is by column: if PostgreSQL spells one cell of a column in two ways, all of ours there are free.
Seed 9200067 is now excused. The generator has changed since the others were drawn, so they no longer give the same cases.

## 205,990 scenarios at 18ac005

`whatif-bench fuzz --seed 7NN0000 --cases 1300`, for NN from 05 to 12, reported five cases. They were read, and none is mended.

| Seed | What it was |
|---|---|
| 7050574 | `DISTINCT ON` kept the first row in the order of its sorted subquery, where the judge breaks the tie by the other columns. |
| 7051171 | A statement's conjuncts were tested in another order than PostgreSQL's, so we divided by zero and it did not. |
| 7060955 | PostgreSQL failed on a value beside a series that has no row. |
| 7091019, 7110135 | `53200`, with the thresholds shrunk a million times or more. |

With `--with-changes`, 6,720 cases had 53,236 changes and 452,118 scenarios. In one (8240038) the connection was lost, which its script does not reproduce.
Seeds 200468 and 420406 of an earlier run were real: a rerun checked `NOT NULL` before a row's other values, and a real `UPDATE` skipped files past a conjunct that fails. Both are mended.
