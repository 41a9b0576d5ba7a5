# Where we stop following PostgreSQL

## The problem

Five open bugs had one source: PostgreSQL's outcome came from its plan, and we guessed that plan. Each patch mended some forms and broke others.
For each there were three options: to imitate further, to refuse, or to promise less.

The numbers below are of generated statements, each run on b3086fd, on the new code and on PostgreSQL 15. The generators draw only the doubtful
shapes, so the shares say nothing of everyday queries.

## Errors that no row needs: the promise is narrower

PostgreSQL computes the unread columns of a materialised query, and makes a one-time test before it reads a row. Imitating that took about 450 lines. It cut the missed errors
only from 1,844 to 1,183 and from 645 to 625, and caused five bugs in which we failed where PostgreSQL answers. A refusal is no use, since the rows are right.
So [the manual](../docs/sql.md#how-exact-an-answer-is) now leaves such errors open, and that code is gone. **This mends nothing.**

| Of 8,000 statements | b3086fd | Now |
|---|--:|--:|
| Rows, where PostgreSQL fails | 161 | 466 |
| An error, where PostgreSQL's usual plan gives rows | 173 | 168 |
| Other rows | 0 | 0 |

Each of the 466 has PostgreSQL's rows whether NULL, 0, 1 or 1,000 stands in for the failing value. Two statements newly fail, and seven no longer do. In those two, a one-time test
over a materialised query fails while one further out is false.

*A wrong guess:* that all of `gate.rs`'s knowledge of one-time tests only raised errors. It also kept a test's gate from computing the outer rows, whose conditions may fail
just where the test spares them. Without it, 2 of 1,000 statements newly failed. `at_least_the_rows` in `algebra/src/one_time.rs` does that part.

Trailing zeros are left open likewise. [The fix that was tried](bugs/equal_numbers_ignore_a_sorted_subquerys_order.md) lost answers for lack of memory.
The fuzzer's judge is unchanged, and so is stricter than the rule: it still reports other zeros where no plan of PostgreSQL's gives them.

**Taken back.** Missed errors had nearly tripled, and a narrower promise is no fix. The manual no longer excuses either. They are open bugs again:
[unread columns](bugs/materialized_query_skips_an_unused_column.md), [one-time tests](bugs/inner_one_time_test_raises_no_error.md) and [trailing zeros](bugs/equal_numbers_ignore_a_sorted_subquerys_order.md).

## The limits of a new table's columns: refused below the top

A wrong limit changes stored values, so here the promise stays. To give no limit below the top was no option either: it keeps digits that PostgreSQL rounds.
A choice is folded twice, as little and as much as PostgreSQL may, and the column is refused unless both give one limit.

| Of 3,182 forms of `CREATE TABLE AS` | b3086fd | Now |
|---|--:|--:|
| Store another value than PostgreSQL | 90 | 0 |
| Refused | 0 | 348, of which 294 had been right |

## Keys of grouping sets

| Of 3,717 queries with a subquery as a key, in two spellings | b3086fd | Now |
|---|--:|--:|
| Other subtotals | 314 | 0 |
| Refused | 544 | 1,387, of which 878 had been right |

To take equal plans for one key would be wrong: an alias makes another key in PostgreSQL. To refuse only equal plans is too little: `BETWEEN`, an implied cast, `<> ALL` and
`LIMIT ALL` still gave other subtotals. So near-twins are found by the coarser form in which other keys are compared, `Planned`.
Those queries group by the columns that a correlated key reads. Without that, PostgreSQL 15 shows any one row's value in a total, and we show NULL, as the manual says.

The rules for keys without a subquery (`spelling.rs`, and the rest of `twin_keys.rs`) were left as they are.
