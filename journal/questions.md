# Statements that read other tables, reruns, and answers as relations

## The problem

An analyst met a refusal within the first hour: a price sheet (`UPDATE … FROM`), a list of customers (`IN (SELECT …)`), a
change that nobody had declared, or two answers side by side. The contract asks that the first two stay on the fast paths,
and that the capture keep nothing more for them.

## Subqueries become constants

Everything below the binder knows an edit as a function of one row: corrections, levels and validation queries all look
inside its expressions.

| Option | Verdict |
|---|---|
| Let an edit hold a plan, and replace `Vary` by real joins | Not built. Every part of `provenance` that reads an edit would need a second case, and so would the real `UPDATE`. It is the only option under which a list of many millions could stay in its shards. |
| Run the statement on each distinct combination of the columns that it reads, and make one lookup of the result | Built, as the fallback. It is right for any statement, but reads the changed table, which may be dropped or have billions of rows. |
| Read the other side of each join by itself, and make the join a list or a lookup | Built, and tried first. It costs what the other tables do. It declines for a join on more than equal keys. |

So the only thing new below the binder is `Function::Lookup`. The price is that the constants travel with the plan, and are
bounded: four million rows, and the node's memory for results.

The same crate gives real `UPDATE`s and `DELETE`s their meaning, and reruns theirs: a table "after the scenario" is a scan
with the edits on top, and is never stored.

## One function chooses

Before, retries were in two places: one loop went to a plainer strategy, and its caller ran again if validation disagreed. A
rerun would have been a third. `ask/strategy.rs` now has them all in one loop.

A rerun must raise a statement's error also on rows that the query never reads. It does so by one more scan for each statement
that can fail. Counting changed rows is the same scan, so `count_changes` came free. On the fast path it is off by default,
since it would cost a scan of the table for a scenario of a millisecond.

## What the fuzzer and a review found

- **A scenario of 30,000 statements overflowed the stack and ended the node,** as it had all along. Scenarios now have a limit.
- **A NULL in an `IN` list counts for PostgreSQL's cost of a conjunct,** and so decides which error is seen. We left it out.
- Whether `a * b > 1 AND k NOT IN (SELECT …)` overflows depends on whether PostgreSQL hashes the subquery. The fuzzer therefore
  puts no arithmetic beside a subquery.
- A wrong guess: that pushing a `SELECT`'s conditions into a capture could not change an outcome. It hides the errors of the groups
  that are filtered out. PostgreSQL pushes them too, so it is right, but a test had relied on the error.

## Sweeps

`IN (10, 15)` and `IN (10, 12.5)` gave different rows at 10, since a list had one type and `10 / 100` is 0. Making every input a
numeric would give analysts the 135 that they expect, but breaks `date + $days` and differs from writing the literal. So each
value keeps its own type, and a mixed list gets a notice. The first version took the result's types from the first point, and
would have sent a numeric as an integer; a review caught that.

## Lineage

`sources()` picks among the table's own rows with a semi join, because the rewritten query repeats a row once for each row that it fed,
and two rows may be the same. The conditions that reach the scan inside are copied to the scan outside, so that both skip files.

## What they cost

CPU time on one core at d818ea3, with 15 million calls of 50,000 customers, the best of a few runs on a busy machine.

| | ms | Target |
|---|--:|---|
| The histogram of every customer's change of bill | 3.6 | 25. It took 44 before `width_bucket` had a kernel and terms were streamed by runs |
| `sources()` for one customer's month | 74 | a twentieth of a scan, which took 421 for six columns: **missed** |
| That customer's calls, by a plain query | 36 | |

So the miss is in finding the calls: a customer's lie all over their shard, and one shard of eight is read whole.

Three more designs were then tried, on the same data, whose calls are in no order of time:

| | ms |
|---|--:|
| One scan. Where the traced plan joins the table's rows only to test them, its joins become semi joins, and nothing need be picked afterwards. Kept | 38 |
| A condition on a computed column, such as the month, is put to the scan in terms of the stored ones. Kept, since it skips row groups where calls do lie in order of time | (in the 38) |
| Pages of 4,096 rows in place of 20,000, so that more can be passed over. One line, not kept: that customer's calls took 37 ms against 36 | |

That is an eleventh of the scan (413 ms), and still **a miss**. Of the profile, 41% is copying and checking the shard's bytes, and the key's column alone
takes 14 ms. Only files sorted by the distribution key would avoid that. They were not built: they would give up skipping by time and by id, on
which expiry and lookups stand. On a cluster there are hundreds of shards, and the same lookup reads one of them.

## A rerun's progress

Counting finished shards would tell nothing on a lone node, where one run takes them all, and asking the other nodes would cost a message each.
The coordinator reads about the same share of the tables as any node, so it reports the rows that its own scans have passed.

## The lines that reruns lack

`whatif.reruns` could have lived in the catalog, and so outlasted restarts. But then asking a question would be a write, which five nodes with
two down refuse. So each node counts in memory, and the view asks all nodes, as `pg_stat_activity` does. A line is listed only while the capture's
definition is the one that lacked it: comparing texts would have advised `SET a` for ever after `SET a, b` was allowed.
