# The parser and the binder

## Why a binder of our own

Names, types and errors must be PostgreSQL's, and `provenance` needs plans with few kinds of operator. So `sqlparser`
only parses, and the binder emits plain algebra without correlated references. Conditions that tie a subquery to its
outer row are pulled up into a join. Where that cannot be done, or where it would evaluate a division on rows that
PostgreSQL never looks at, the subquery is computed for the distinct outer values instead (Neumann and Kemper).

A correlated `LIMIT` ranks by a window (`windows.md`). `EXCEPT ALL` makes its copies with a series.

## What `sqlparser` 0.62 needed

Found by reading it, and by `crates/whatif/tests/dialect`, which runs about 150 queries on both systems:

- It reserves other dialects' words, so that `FROM a sort` and a column called `top` were syntax errors.
- `k ISNULL` was read as `k` with an alias: a wrong answer, not an error.
- It lacks `trim(BOTH FROM s)` and `(VALUES (4))` as a scalar.
- Its spans leave out parentheses and keywords at either end, so an operator's text as written is found by parsing again
  from earlier and earlier tokens.
- It builds `1 + 1 + …` in a loop, so its recursion limit does not bound the tree. The tokens are measured first.

## Cost

`cargo run --release -p language --example timing`, one core:

| Scenario | Parse | Bind |
|---|---|---|
| An everyday `UPDATE` | 8.6 µs | 3.6 µs |
| `IN` with 500 literals | 199 µs | 38 µs |

That is under 1% of an everyday scenario's 2 ms, so parsed statements are not cached.
