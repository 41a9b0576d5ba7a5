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

## Wide cases

The fuzzer had found none of the wrong answers of version 0.2. They lay in shapes that it did not draw, and `--wide` draws them. Without
that option every seed draws the case that it drew before.

| Where | What is drawn |
|---|---|
| Tables | `real`, `float8`, `timestamptz` and plain `numeric` columns; more empty tables; duplicate rows; outliers, which statements single out; tables of one name in several schemas, called by their whole names |
| Queries | `LATERAL`; joins and windows that read an outer row; several windows; chains of left joins with a class on each table; views; `now()` |
| Over a capture | filters, totals of few rows or none, subqueries, and limits and windows that rely on its order, in 45 of 100 scenarios |
| Statements | subqueries with correlated aggregates in `UPDATE`, `DELETE` and `INSERT … SELECT`, supposed and (`--with-changes`) real |
| Around them | renamed and swapped tables and columns between the capture and its scenarios; parameters bound without a type; `ALTER TABLE` and `CREATE TABLE … AS`, after which the table must be PostgreSQL's to the digit |

The judge got no new excuse. It got stricter: `XX000` or a lost node is a difference even where PostgreSQL refuses the statement or takes too
long over it. The probes see through `LATERAL`, a float can have a stand-in as any number can, and 1.0 in place of 1.00 counts as a change to a
row. What has no one right answer is not drawn: sums of floats, -0, and two windows that both tell peers apart. So the fuzzer cannot
find `two_windows_break_ties_apart`, where PostgreSQL may give either answer.

### On version 0.2

`whatif-bench fuzz --wide --binary whatif-0.2 --seed 6000000 --cases 400`, with 014bd24 as that program. Each seed was shrunk and read.

| Seed | Bug |
|---|---|
| 6000010, 6000154 | `scenario_on_a_renamed_table_is_ignored`, for a table and for columns |
| 6000050, 6000276 | `sorted_capture_loses_its_order_in_a_subquery`, under a window and under a limit |
| 6000138 | `lateral_loses_its_left_side` |
| 6000024, 6000176 | `parameter_has_a_type_for_each_use` |
| 6000060 | `substr_takes_a_number_for_a_pattern` |
| 6000018 | `floats_are_printed_with_other_digits` |
| 6000003 | `create_table_as_guesses_the_scale` |
| 6000013 | `alter_using_reads_altered_columns` |
| 6000087 | `schema_of_a_column_is_ignored` |
| 6000091 | `aggregate_in_a_change_hides_columns`, which ends the node |
| 6000173 | `window_keyed_by_outer_column_kills_every_node` |

Those 400 cases did not show the bugs of the quick paths: `where_hides_a_doubtful_correction`, `total_over_no_rows_has_no_row`,
`left_join_takes_another_tables_uniqueness` and `float_parameter_range_is_clamped_wrongly`. Their shapes are drawn, but a case is shrunk only for its
first difference, and about half had one of those above. The outliers were added for the first of them, and are not yet known to find it.

### The three seeds of `--outer-percent 100`

Seeds 700036, 700177 and 700279 differ in trailing zeros. In each, a `GROUP BY` over the capture keeps another of two equal numbers, such as
3 and 3.00, which the README allows. The capture is sorted or is a `UNION ALL` in a `WITH`, and none of the judge's other plans changed PostgreSQL's choice. They stay false alarms.

### On the mended code

These ran on a machine with a load of 100 to 500, and fall well short of 100,000 scenarios. All but the last two came before the outliers.

| `fuzz --wide` with | Scenarios | Differences |
|---|--:|---|
| `--seed 5001000 --cases 600`, at 9ab4a00 | 11,921 | `failing_statement_after_a_swap_is_refused` |
| `--seed 5100000 --cases 400 --with-changes` | 13,472 | `window_settles_a_parameter_too_early`, at seed 5100258 |
| `--seed 5200000 --cases 1200` | 23,751 | none |
| `--seed 5300000 --nodes 5`, stopped after some 200 cases | | Seed 5300018 got no answer in 60 s, at a load of over 400. Run again, it agreed. It has three `UPDATE`s with correlated subqueries, and is slow on one node too. |
| `--seed 5400000 --cases 250` | 4,938 | none |
| `--seed 5500000 --cases 40 --nodes 5` | 779 | none |

The nested queries of `crates/whatif/tests/it/nested.rs` ran from 5,000 seeds after each of 3000000, 4000000 and 5000000. Their 42,369
statements had no difference, no exit and no `XX000`.

### A second reading of the judge

No change to the judge lets other rows pass where both systems answer. But two of them did widen an excuse for errors.

| Change | Ruling |
|---|---|
| `XX000` or a lost node is always a difference; `nested.rs` runs our side even where PostgreSQL fails; tables are compared after `ALTER` | Stricter. |
| 1.0 in place of 1.00 is a change to a row | Right, and no excuse: a query can tell the two apart. It allows `WI001` only where it now also demands it. |
| A float has stand-ins | Too loose. None of the four passes `6 / x > 100`, so a row that was dropped in place of its error was excused. Floats now also get both infinities. Other numbers still have that gap, as they had before. |
| Probes see through `LATERAL` | Too loose, twice. They ran the subquery on rows that a condition on their own table drops, which PostgreSQL always tests first. And under a condition on a total they took away the total's own `WHERE`. Both are closed. |

The first of those two hid a real bug, the `LATERAL` case of [`subquery_in_from_fails_on_a_row_dropped_later`](bugs/subquery_in_from_fails_on_a_row_dropped_later.md).
The runs above had the looser judge, and say nothing about it.

### 223,546 scenarios at e5a7533

Each run was `whatif-bench fuzz --wide --cases 1300`.

| Nodes | From seeds | Scenarios | Differences |
|---|---|--:|--:|
| 1 | 8400000, 8410000, 8420000, 8430000 | 120,905 | 8 |
| 5 | 8500000, 8510000, 8520000, 8530000 | 102,641 | 2 |

Seeds 8420036, 8420344 and 8410570 were about errors that only one side raises. The others that were kept are here, with 7300061 of an earlier run.
Each was shrunk, and put to PostgreSQL 15 by hand.

| Seed | What it was | Can PostgreSQL give ours? |
|---|---|---|
| 8410530, 8531030 | `min` or `DISTINCT` over the groups of a capture kept another of two equal numbers. | Yes. Groups leave its hash table in the order of the buckets, which changes with the table's size. |
| 7300061 | `max` did so, and not alike at a sweep's eight equal points. | Yes, each of the two, in the same way. It is still reported, since the judge demands that all points agree. |
| 8410203 | `GROUP BY` did so, over a `UNION ALL` whose `ORDER BY` leaves the two tied. | Yes, with a parallel plan. It is still reported, since the judge's query has further keys that break the tie. |
| 8410954 | The same, with no tie. | **No.** It is [open](bugs/equal_numbers_ignore_a_sorted_subquerys_order.md). |
| 8421040 | A view with `generate_series` under `DISTINCT ON` got `0A000`. | Yes. We refuse that by name in any query, and say what to write. |

The fuzzer changed in three ways.

- Where both systems answer, PostgreSQL is also asked with ten sets of statistics that are out of date, and so with hash tables of as many sizes.
  The query and the rows are the same, and the verdicts and their rules are as they were. With that, 8410530 and 8531030 pass.
- The query of 8421040 stays a `WITH` query, whose refusal is counted with the others. Any refusal of a view is still a difference.
- A case whose connection is lost skips its alterations. If PostgreSQL had timed out too, they used to end the whole run.

After those changes, `--wide --seed 8600000 --cases 1300` on one node gave 25,663 scenarios and one difference. Seed 8600175 is like 7300061:
`GROUP BY` kept 0.00 at one of a sweep's equal points and 0.000 at another. Ten of the seeds above for version 0.2 were run on it again, and each still has its difference.

### A second reading of those changes

- **`other_hash_tables` stands, and is no new excuse.** It changes only statistics, in a transaction that is rolled back, and what it adds are answers that PostgreSQL really gave to the same query on the same rows.
  No forgery is needed for them: on the tables of 7300061, `ANALYZE` with more rows and a `DELETE` of those gave 0.00 at three sizes and 0.000 at three, with `enable_sort` off.
  It does feed the older rule for trailing zeros, which asks only that PostgreSQL's own change in that column, and not that they become ours. Other values must still be matched exactly.
- **`can_be_a_view` stands, but the refusal that it steps around is a bug.** The documents offer both `DISTINCT ON` and `generate_series`. It was [mended later](bugs/series_under_distinct_on_is_refused.md).
  The function passes over no other query, and that one is still sent.
- **`long IN (SELECT N'ab')` in `trailing_spaces_beside_a_character.slt` is stricter than before.** It expects PostgreSQL's 2 in place of a refusal, and the refusal is still tested, with a `UNION ALL`.
- **Seeds 7300061, 8600175 and 8410203 are no bugs.** Each keeps one of several equal numbers, as the README allows, and PostgreSQL 15 gave ours: for 7300061 as above, for 8600175 with the rows in another order,
  and for 8410203 with a parallel plan. That a sweep's equal points, or two runs, keep the same one is not promised. The judge still reports them.

### 55,431 scenarios at 8bc537e

On one node, `whatif-bench fuzz --wide --cases 700` from seeds 11500000, 11510000, 11520000 and 11530000. Only 11510176 differed: `GROUP BY` kept another of two zeros. It was not put to PostgreSQL by hand.

### 89,738 scenarios at 12f1d52

On one node, `whatif-bench fuzz --wide --cases 1300` from seeds 11400000, 11410000, 11420000 and 11430000. The machine's disk filled meanwhile, and 676 statements got `53100`.
Two more differed, 11400816 and 11410025. Each is [an error where PostgreSQL answers](bugs/small_differences_from_postgresql.md), and older than the latest fixes.

### 102,708 scenarios at 4d9447b

On one node, `whatif-bench fuzz --wide --cases 1300` from seeds 10400000, 10410000, 10420000 and 10430000. Five cases differed, in 22 statements. Version 0.2.2 does the same in each.

| Seed | What it was |
|---|---|
| 10420848 | [A missed error](bugs/filter_hides_the_error_of_a_constant_order.md), now mended. |
| 10400058 | A stable constant that fails without a row, which was [mended later](bugs/current_date_fails_without_rows.md). |
| 10431098 | An overflow in a pushed-down condition, beside a side of a join that has no rows. PostgreSQL fails so in simpler queries of that shape, but none of the judge's plans did in this one. It is not settled. |
| 10430084 | `GROUP BY` kept 0.00 and not 0.0000, over a scalar subquery. It was not put to PostgreSQL by hand. |
| 10400421 | The connection was lost during a scenario that takes half a minute by itself, and is then answered. The judge's limit is a minute, and the machine was busy. |

## Machine code, incremental refreshes and sweeps in one pass

The goals were 100,000 scenarios and 30,000 refreshes. At a load of 100 to 480, the runs that finished came to 75,095 and 10,414. None was on the final code.
"Mended" is 3987bb61 with the fix of f97db1eb. Each batch begins 100 seeds after the last. Those of `fuzz` take `--bills`, `--wide`, `--with-changes` and `--generous` in turn.

| `whatif-bench` | Build | First seed × batches (cases in each) | Count | Differences |
|---|---|---|--:|---|
| `fuzz` | 5980bb38 | 12000000 × 2, 12100100, 12200000 × 2 (100) | 12,605 | none |
| `fuzz` | 86a8b0e9 | 12000200 × 2, 12100200 × 4, 12200200 × 3 (100) | 22,068 | none |
| `fuzz` | 432020ab | 12000400 × 5, 12100600 × 4, 12200500 (100) | 28,666 | 7 `XX000`; at 12100962 `max` kept another of two zeros |
| `fuzz --families` | 432020ab | 12400000 × 2 (40) | 1,580 | none |
| `fuzz` | mended | 12500000 × 4 (60) | 10,176 | none |
| `refreshes` | 432020ab | 13000000 × 3, 13100000 × 3 (50) | 7,681 | 12 `XX000` |
| `refreshes` | mended | 13300000, 13400000 × 3 (24) | 2,588 | none |
| `refreshes --nodes 3` | mended | 13500000 (6) | 145 | none |
| `why-not` | 432020ab | 14000000 (400) | 4,724 | none; 74 more were not judged |

About 30% of those refreshes started afresh. Every `XX000` was a `REFRESH` that failed, and no value was wrong. There were three causes:

- A scan's memory was sized by positions that its files lack (seed 13000001; mended by 3987bb61).
- [A percentile lay in any of several peers](bugs/refresh_loses_track_of_a_percentile.md) (13100026). I first blamed equal numbers with other zeros, and then the masks.
- [Totals over a union](bugs/refresh_crashes_on_groups_over_a_union.md). `refreshes` never drew that. The random bills below met it once in about a thousand refreshes.

The rest were throwaway scripts, mostly on 432020ab, with random bills over tables of 600 to 200,000 rows.

| What | Held to | Count | Differences |
|---|---|--:|---|
| Scenarios | PostgreSQL; on large tables, b3086fd's rerun | 10,049 | one excused |
| Refreshes, on one node and three | PostgreSQL, in four answers after each | 5,328 | 5 `XX000`, all over a union; one excused |
| Sweeps over rows, with `draw()` | each point on PostgreSQL; on large tables, asked alone | 1,820 | one excused |
| `COMPARE SHAPLEY` | its formula over each subset's answer, to the last place but for rounding | 474 | none |
| Odd sweeps, `SEEK` and `COMPARE` | `fast_paths = off` | 1,128 | none |
| The counts of `trace()` over all joins, unions, `ROLLUP`, `CUBE` and windows | its definition on PostgreSQL | 891 | none |
| The verdicts and operators of `WHY NOT` | 1f0d1c4d | 175 | none. An earlier run also compared the example row, which does differ. |
| 579 MiB of captures on a node of 256 MiB, for three clients | the rerun | 150 | none |
| Those captures with bits flipped and files cut | the rerun | 120 | none; 89 got `WI002` |

In each excused case PostgreSQL overflowed, as far as I could read on a value that the answer does not need.

On ab7bb07e, 1,120 more scenarios that lean on `DISTINCT` counts (seeds 9901 and 9902) equalled PostgreSQL's.
The sweep of `whatif-bench fuzz --seed 5172` times out only under the fuzzer's shrunk thresholds, where one of its points takes 2.6 s. By default the whole takes 0.6 s. Why so long was not found.

## Longer scans, levels that may doubt, quotes, and refreshes on each shard's holder

The goals were again 100,000 scenarios and 30,000 refreshes. Ten shared cores gave `whatif-bench` 53,359 and 6,176 in 25 minutes, at a load of 25 to 460.
All are on b6ad5b20, optimised, which lacks 777f5764 and b4210059. No value was wrong. Batches begin 100 seeds apart, or 200 where there is a †.

| `whatif-bench` | First seed × batches (cases in each) | Count |
|---|---|--:|
| `fuzz --bills` | 21000000 × 3 (60); 21700000 × 4 (40); 21010000 × 4, 21710000 × 4, 21810000 × 4 (50) | 18,779 |
| … `--with-changes` | 21100000 (60); 21110000 × 3 (20); 21800000 (40) | 10,672 |
| … `--with-changes --nodes 3` | 21600000 (30) | 1,992 |
| … `--generous` | 21200000 (60); 21210000 × 3† (40) | 3,580 |
| … `--outer-percent 60` | 21200100 (60); 21210100 × 2† (40) | 2,795 |
| … `--families` | 21500000 (30); 21510000 × 3† (20) | 1,779 |
| `fuzz --wide` | 21300000 (60); 21310000 (30) | 1,799 |
| … `--with-changes` | 21300100 (60) | 3,834 |
| `fuzz` | 21410100 × 2† (40) | 1,579 |
| … `--outer-percent 50` | 21400000 × 2† (60); 21410000 × 3† (40) | 4,751 |
| … `--generous` | 21400100 (60) | 1,199 |
| … `--families` | 21500200 (30) | 600 |
| `refreshes` | 22000000, 22100000 (40); 22200000, 22300000 (25); 22010000 × 2, 22110000, 22210000 × 2, 22310000 × 3 (10) | 5,793 |
| … `--nodes 3` | 21610000 × 4 (4) | 383 |
| `why-not` | 21500100 (30); 21510100 × 2† (20) | 840, and 12 not judged |

Besides, 3,848 sweeps and 2,507 `COMPARE SHAPLEY` agreed. Of the refreshes, 1,073 started afresh and 1,017 found nothing changed. Two cases differed, and do so on 00dc2947 too:

- **21400056.** `SELECT k * id, generate_series(1, id % 4)` raises no overflow for a row whose series is empty, and PostgreSQL does. The manual allows that.
- **21300152 is the judge's mistake**, and is still reported. The scenario reads a table that only an unused view mentions, between a `DELETE` from it and the refresh.
  We read it as it is now, as the manual says of a table that is not the capture's. The judge expects it as it was.

The fuzzer's tables are small, so a throwaway script aimed eleven shapes at the new rules, on 1,500 to 70,000 calls with NULLs and skew: running sums, `DISTINCT ON`, top rows, `lag` of a time,
several `DISTINCT`s, groups by customer and day, rounded quotients, percentiles, joins on a shifted day, and first matching rules in two forms. A fifth of the questions named a few customers.
Scenarios were held to PostgreSQL's text, and sweeps to their points asked alone.

| Build | Seeds | Scenarios | Refreshes between them | Sweeps | Differences |
|---|---|--:|--:|--:|---|
| b6ad5b20 | from 23000000, 23100000, 23200000 (three nodes), 23300000, 23400000 | 14,490 | 3,105 | 1,009 | 3 sweeps got `XX000`: 23300002, 23400034, 23400052 |
| a6d76302 | from each of those three; from 23500000, 23600000, 23700000 | 3,178 | 681 | 1,492 | none |

Each of the three read only the day of a timestamp, which is what b4210059 had mended meanwhile. In 26 questions about a few customers we answered, while PostgreSQL, which was made to compute
every customer, failed. That script is gone, so the question was put again: 240 scenarios on six such shapes, each with a value that fails for one customer or plan.
Every outcome was PostgreSQL's for the query as it is written. Where we answered and PostgreSQL failed behind a fence, the failing row was that of a customer whom the question leaves out, and PostgreSQL answers without the fence.

### Other checks of b6ad5b20

The acceptance checks all passed. Their seeds on one node and on twelve: `exact` 375991136, 513098196; `ask` 654193545, 804231180; `refresh` 286645613, 710201238; `why-not` 721339159, 604273160.

Of the 173 original scripts for version 0.2's bugs, 165 passed. The other eight:

| Script | |
|---|---|
| `name_unreadable_after_power_cut`, `foreign_folder_stops_the_catalog_for_good` | They show, as on 818e1967. |
| `materialized_is_no_fence` | Its third query shows, as on 818e1967. That is an unraised error which the manual allows. |
| `first_node_resumes_alone_from_an_old_disk`, `full_etcd_quota_kills_cluster`, `wiped_seed_founds_a_second_cluster` | They break off at an assertion, as on 818e1967. Their versions in bugs/mended pass. |
| `cancelled_shuffle_runs_on`, `window_keyed_by_outer_column_kills_every_node` | They lack a grant and get `42501`, so they tested nothing. |

### What the analyst's statements cost

A node's processor milliseconds on b6ad5b20, on one core of the busy machine, with 15 million calls. Every run is given, each with fresh values. These answers were not checked.
The first three ask for the total, and their captures also allow `DELETE FROM customers`. For the last three the queries group by customer and month, and allow `WHY NOT` too.

| | `invoices` | `itemised` | Aim |
|---|--:|--:|---|
| One scenario on all rates | 6.9, 5.2, 5.8, 5.8, 5.7, 6.0 | 30, 14, 15, 16, 15, 15 | |
| 200 sensitivities | 12, 14, 16, 11 | 48, 29, 28, 28 | five of those: met |
| 10,000 draws of churn | 454, 419, 423, 413 | 506, 391, 427, 435 | 5,000: met |
| The plain query, summed | 480, 833, 757 | 925, 943, 870 | |
| `WHY NOT` about one customer | 94, 90, 86, 93 | 32, 36, 34, 32 | a twentieth: **an eighth** and a 28th, by medians |
| `trace()` of one customer | 41, 42, 48, 46 | 20, 21, 21, 18 | a twentieth: **a 17th** and a 45th |

## Where two features meet

CI runs a few seeds of each. `WHATIF_SEEDS=5000..6000` gives the last three others.

| What is held to what | Command |
|---|---|
| Refreshes after reloads, moving heavy keys and lakes' commits, to their queries | `whatif-bench reloads --seed S --cases N [--nodes 3]` |
| Lakes of random names, types and histories, to their writers' own readers | `cargo test --release --workspace --test it random_evolutions` |
| Each file's bounds after random writes, to its rows' extremes | `cargo test --release --workspace --test it random_writes_store` |
| Captures made under other time zones, to new ones | `cargo test --release --workspace --test it under_one_edition` |
