# A model test of renames, swaps, drops and reloads

**The problem.** Seven of 190 histories of renames once changed an answer. Their seeds were not kept, and nobody looked why. The fuzzer
cannot find such cases: it undoes each rename right after the capture, and draws no named scenario or reload.

## The options

| Judge | Why not, or why |
|---|---|
| PostgreSQL | It has no captures or named scenarios, and so no opinion on what their names mean. |
| "The same answer as before, or an error" | It needs no model. But it says nothing after a refresh or of a typed scenario, and refusing everything passes. |
| **A model with identities** | Chosen. A capture is a copy of its tables, and a question is run row by row. An error passes only where the model has a reason for it. |

The model also follows each likely mistake, such as going by a name or passing a statement over. A wrong answer is labelled by the
mistake that gives it, which sorts a thousand failures into a few kinds. `fuzz/renames.rs` stays, since it puts renames under every shape of SQL and this test has few.

    TMPDIR=/dev/shm whatif-bench histories --seed S --cases N [--nodes 3] [--earlier PROGRAM]

A history has about 25 statements and 35 questions, and takes 0.3 CPU-seconds.

## What b3086fd did

Seeds 0 to 999 of a first draft, which drew no correlated subqueries: 747 histories failed, and 71% of 35,770 questions got the right answer.
The model has the later rules, so a failure need not be a bug. A few of each kind were shrunk and read; the labels are the model's.

| Kind | Histories | Shortest example | Judgement |
|---|--:|---|---|
| A name went to another table | 327 | A named scenario on `t` changes the new `t` after a reload. | Mostly documented, and often wanted. **Wrong** where two tables swap names, or where the statement stays with the old table and its subquery goes to what has the name. |
| A name went to another column | 118 | A scenario reads `s.a`, and `s.b` is renamed to `a`. `scenario.capture` goes from 5 to 7. | **Wrong.** Only a capture's own tables were guarded, and not those in subqueries or read directly. |
| A statement had no effect | 108 | After a reload by swap, a typed `UPDATE t` gives a capture's baseline. | Documented, but a plausible baseline. Now `42P09`. |
| Other rows | 60 | Several of these at once. In one, a typed `SET e` changed the captured `d`. | That one is **wrong**. |
| An `INSERT` filled other columns | 20 | After `DROP b`, `INSERT INTO t VALUES (10, 20)` puts 20 in the capture's `b`. | **Wrong.** |
| A needless error | over 200 | A plain rename stops a named scenario on a table, or a `PURGE`. | Documented. |

So a rename alone could change an answer in three ways: a stored subquery's column, a stored subquery's table, and a scenario on a
table that is read directly. The seven were probably of these kinds, which cannot be shown without their seeds.

Two more wrong answers were in both b3086fd and the first build with identities:

- After a reload by swap behind a view, `REFRESH` kept the query on the old table and put the class on the new one. A declared scenario gave the baseline. The test found this.
- A subquery's column was taken from the table around it, or the reverse, once the captured table had gained, lost or renamed one. The test missed this, since it
  drew no correlated subquery. Reading the code found it, and the test draws them now.

## The migration

With `--earlier`, twenty histories begin on the earlier program. Its nodes are killed, and the new ones up to six times more while they start. Every question
is asked on both sides. That found a view which had been refused, and after the migration showed one column twice: two names had been given one id.

## The runs

| Program | Run | Seeds | Failing histories | With a wrong answer |
|---|---|---|--:|---|
| dd4d2758 | alone | 2000–2999 | 2 | 2623 |
| dd4d2758 | upgrade, alone | 1000–1699 | 22 | 1007, 1098, 1170, 1317, 1340, 1350, 1435, 1545, 1565 |
| 3e14a831 | alone | 100000–109999 | 31 | 102929, 106308, 106323, 108439, 109951 |
| 3e14a831 | three nodes | 200000–200299 | 1 | none |
| 3e14a831 with the first two commits of fixes | upgrade, alone | 300000–300999 | 11 | 300428 |
| the same | upgrade, three nodes | 400000–400159 | 2 | none |

Of the 348,494 questions of the 10,000, 74% were answered. Every failure was read, but for seven of the second row's errors without a hint.
The wrong answers have seven causes, each with a page in `bugs/` that links here. **1565 stays**: a column was dropped and added again before the upgrade, and an
older scenario changes the new one. Format 1 recorded no drops, and 0.2.3 took the two for one. The other failures:

| Cause | Seeds | State |
|---|---|---|
| A view's first column was not counted as used | 100646, 103806, 106961 | Mended |
| A word outside a question counted for its tables | 100756 | Mended |
| A column's former name is refused with no hint | 1014, 1088, 1096, 1200 | It has a hint now |
| The model promised more than the manual: a bare former name in `ALLOW`, a name that was free at one refresh, a hint for a name that a table had in between | 100362, 105665, 107364, 109440; 2618; 1319, 1523 | The model is changed |
| The model lacks the documented `WI004` for a temporary table, and that 0.2.3's `PURGE` widened a `SELECT *` | 100077, 102316; 300598 | Left |
| A narrower excuse, which was wrong and is undone | 300048, 300281, 300641, 400061 | |
| Statements around a view's question are also tried on the tables of today | 101069, 101545, 101634, 102226, 106465, 108014 | Needless errors, left |
| A word is taken for another table's column | 101816, 103049, 103077 | The same |
| A scenario does not go along when a refresh follows both a rename and a drop, or several renames | 103948, 104132, 105533, 106339, 107718, 400057 | Left; the name has indeed meant two things |
| Other precautions | 103019, 103535, 200231 | Left |
| The migration refuses what 0.2.3 answered: after two reloads, after a reload that lacks a column, or after a name came back | 300224, 300624; 300018, 300838; 300342, 300578 | Needless errors, left |

## A second reading of the excuses

These were added after the product had been seen to refuse. Another model than their author read them.

| Excuse | Verdict |
|---|---|
| All in `rules.rs` | None can pass a wrong answer: `judge` looks at an excuse only after an error. But it takes any error that is no fault, whatever its code. |
| "a former name lacks its schema" | Sound: the manual promises whole names. It is wider than it need be. To except `public` was wrong, since the path's first schema completes a bare name. |
| "both an old and a new name are written", "a word may be another table's column", "a subquery reads a table that was replaced" | **They excused errors where the manual promised an answer**, for 392 of 35,003 questions. The manual now states these limits. That narrows a promise and mends nothing. |
| `55000` and `42702` at the upgrade | Sound: only for a text whose names had moved, and only with a hint. |
| "a name went to another table" at the upgrade | **It could pass a wrong answer** that differed from the earlier wrong one. It now holds only where the earlier release gave an error. There it still passes an answer from the table that has the name, which the migration chooses on purpose for one that was dropped or is only read. |

## Wrong guesses, and limits

- Most early failures on the new program were the model's. For example, a scenario that has gone along with a capture keeps that capture's columns, and `REFRESH` looks for whole names.
- Three excuses are for errors that a finer binder would not give: "a word may be another table's column", "both an old and a new name are written" and "a subquery reads a table that was replaced".
- Stored text whose names had moved before an upgrade is compared at the upgrade, and then not judged until it is made again.
- The kills go by the clock, so nothing shows that one fell inside the migration.
- Not drawn: `SET scenario`, `USING` and `NATURAL`, views in a scenario's subqueries, other users, and sessions that overlap. Captures and schemas cannot be renamed.

## After the fixes

Seeds 500000 to 509999, on one node of 95298879's code: 29 of 10,000 histories failed, and 73% of 348,937 questions were answered. Two gave a wrong answer, and are now refused:
[501353](bugs/views_question_turns_to_a_swapped_column.md) and [509700](bugs/added_column_in_a_subquery_reads_the_outer_one.md).
The other 27 got an error where the model has an answer. Their scripts were not read.

Seeds 700000 to 709999, on one node of 9d7d3da7: 29 failed, and 74% of 350,673 questions were answered. 28 got an error where the model has an answer; three of those were read, and are needless refusals.
Seed 707404 counts as wrong, but its shrunk script is the model's mistake: a subquery's own table has both names, so PostgreSQL's rules give our answer.
