# Why not

## The problem

An explanation must hold on rerun, be minimal, and none may be missing, at any depth of any query and under any
scenario. The starting design captures the fully relaxed query with a failure bit for each operator, and lists five
mistakes that broke its prototype, which had no subqueries. Each of the five is a place where code that merges cells
has to imitate SQL.

## Relaxations are parameters

So no such code was written. The binder gives the query a second time with a boolean parameter on each operator
(`$i OR p`; a left join under `$j OR matched`; a `LIMIT` that is NULL when `$k`), and `provenance` captures it like any
query with parameters. The parts that no switch touches become keys of the terms, and those are the failure bits. A set
of operators is a scenario. The first version (47977c2) answered Larkspur's questions rightly on its first run, and the fuzzer then
found two real differences in about 25,000 questions:

- Dropping a `HAVING` must also drop an aggregate that only it reads, or `max(x::smallint)` still overflows and the set
  is taken for no explanation. Pruning the relaxed plan (93f513c) was not enough: the clue that counts the groups held
  back read the same aggregate. Clues now keep away from all that can fail (70e7d11).
- `sqlparser` prints `- -7` as `--7`, which made the rest of `relaxed_sql` a comment.

## The search

Relaxing more can lose a row, so failure prunes nothing, and a question with no answer tries every set. TPC-H's queries
have up to 14 operators. These times are from `whatif-bench tpch --why-not`, scale 0.01, for a question that no row
meets. The machine was heavily shared (load average over 100 on 32 cores), so only the orders of magnitude count.

| | Q2 | Q20 | Q21 | Q8 |
|---|---|---|---|---|
| Terms summed up once for the question, operators that hold back nothing skipped (70e7d11) | 45 s | stopped unfinished | | 1.6 s |
| And the envelope (c945ca4) | 0.6 s | 37 s | | 1.5 s |
| And constants not taken for fallible (e5f4214) | 0.4 s | 14 ms | 24 s | 1.6 s |

The envelope leaves out of the plan whatever a switch can affect. It is what lets a question get past a `LIMIT`.
Q20 was slow for another reason than the one first guessed, the search: `$i OR a = b` is no key to hash on, so a
correlated subquery is planned for both settings, but only if nothing in it can fail, and `date + interval` of two
constants counted as something that can.

Q21 and Q8 remain slow because the question there is about an aggregate, of which the envelope knows nothing. Every set
is tried, at some milliseconds each.

## Past 16 operators

TPC-DS's queries have up to some dozens of operators, so their sets cannot be listed. The search is now Reiter's tree of
hitting sets (`whynot/src/search.rs`). A *conflict* is found by halving, with the envelope as the test, and a set that
misses a conflict is never tried. The envelope sees through a `LIMIT` by counting the rows that are certain to sort first,
and sets are tried without the query's own `LIMIT` before they are tried with it.

Where the question is about an aggregate the envelope still says nothing, and the problem is hard in earnest. The choice
was between refusing such captures, running for hours, and an answer that says what it lacks; we took the last. Up to 16
operators that can affect the row, the search always ends, as before. Its limits for more are not tuned: 400 million terms
read is a guess at some seconds, an operator is charged 10,000 terms because 512 trials of a few operators on one term took 44 to 70 ms, and a search that has found
nothing gets four times as long because its only outcome would be an error. The tree's width is bounded too: 26 conflicts
of two operators each made 2^26 branches before the first explanation, and took 795 MB in 20 s.

The fuzzer found that an operator which holds back no row can still be needed, because it *fails* on the rows that another
lets through. So a set whose query fails also grows by the operators that hold back any row at all, and by those that can
fail. To grow it by every operator would try a million sets for one guarded division among twenty conjuncts.
It still tries 2^15, each in full, if fifteen conjuncts do hold back rows and none can mend the division.

`python -m tpcds ADDRESS --why-not` asks each query about a row that only a scenario gives. It was run on the first 59 queries, at scale 0.2
on one node of a machine whose load average was about 100 on 32 cores, with a build from just before ef059e7 that charged an operator 2,000 terms. 48 were answered, three of them cut short.
PostgreSQL's rerun contradicted none, though for one it took too long. For ten the question, and for one the capture, passed the
30 s that were allowed. Nothing there checks that no explanation is missing; the fuzzer does, on small queries.

## Clues

`detail` needs a count, a few keys and the range of the compared value for each operator. As coefficients of every term
(47977c2), eight `min`s and `max`es made `revenue`'s 5.7 million terms take 113 MB. Since e9ccd95 the terms for
scenarios carry only the clues that are free, and the query is captured once more, without classes, for the rest: 958
terms. The whole of `revenue` with `WHY NOT` then takes 50 MB. The price is a third pass over the table, and that under a
scenario the sample rows are those of the baseline, which `detail` says.

## Figures

15 million calls, one core, at e9ccd95, single runs for captures and the median of five for questions.

| | `revenue` | `rated` |
|---|---|---|
| Plain query | 0.88 s | 0.64 s |
| Capture | 2.45 s | 1.34 s |
| Capture with `WHY NOT` | 6.89 s | 5.25 s |
| The same with clues in every term, before left joins folded | 8.36 s | 4.25 s |
| Larkspur's questions | 0.9 to 2.0 ms | 2.9 ms |
| A question under a change of prices | 5 ms | 52 ms |
| A question under `everything` | 161 ms | |

The questions meet their 200 ms by far. The capture missed its target then: `WHY NOT` should add at most twice the plain
query's time, and added five to six times, since the relaxable query's finest level was a second capture. The two now share
their pass and their segments, and it adds 1.6 and 1.9 times (`capture.md`).

`whatif-bench why-not --seed 0 --cases 2000`, on 018d05b before it was rebased, asked 24,069 questions, 17,298 of them under a
scenario, and every set of explanations was that of brute force on PostgreSQL. Another 380 were not judged, because the
scenario or the query itself fails or is too slow there. A case has at most six operators that are not pinned.

Seed 7200017 fails through a mistake of PostgreSQL 15's. Over `r1.k = r2.id … GROUP BY ROLLUP (r1.k, r2.id, r2.j)`, it takes the two columns for equal above the
groups too, and sorts by `r1.k` where the query says `r2.id`. So its rows are out of order. With the sort in an outer query, it gives ours.
