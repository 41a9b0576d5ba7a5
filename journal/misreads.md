# Reading a file as its writer meant it

**The problem.** Eleven kinds of file were loaded with wrong values or too few rows, and `COPY` succeeded. For four of them
PostgreSQL does the same, so no test against it could tell. The rule is now that a column gets what the file's writer would show.

## A header in another order

| Option | Why, or why not |
|---|---|
| Always by name | Breaks every load whose header has other words than the table. |
| A notice, and load by place | The fee is still the rate. |
| Refuse every conflict | Refuses a file whose meaning is plain. |
| **By name if the header has just the columns; refuse other conflicts** | Chosen. A column list is the user's own word on the order, so a header against it is refused, and not followed. |

One name that merely has another column's word, as `rate plan` has, is too common to refuse. Two are taken for a swap.

## The day first

Views, scenarios and captures are stored as SQL, and a cast in a plan runs on nodes that know no session.

| Option | Why, or why not |
|---|---|
| Honour `DateStyle` only in `COPY` | `WHERE day = '01/04/2026'` would miss the rows that were just loaded. |
| Refuse such dates everywhere | Breaks stored views and captures. |
| Give the binder the order | Views are written out as text before it runs, so they would change their meaning. Scenarios and defaults never reach it. |
| Store an order with every text | Right in all cases, but a change of format for a spelling that has a plain alternative. |
| **The binder gets the order where all the text is the statement's own; other statements are refused by their tokens** | Chosen. The tokens have since [given way to the binder](where-a-text-becomes-a-date.md). |

With no order set, `04/13/2026` still loads: it has one meaning, and it loaded before.

## Compression

Adding endings would have left out the next one. The four formats start with signatures, so the name is no longer looked at.

## Notices from other nodes

In a load's exchange only receivers report. A text column for remarks would cost 16 bytes on every row, and going without the
exchange under `ON_ERROR` would multiply the files. So a reader sends its few remarks last, a byte in each label.

## A column that a file lacks

It takes `FILL_MISSING`. As a default it would turn a renamed column into NULLs.

## Loaded files, and written ones

Version 0.3 skipped the files that a table had loaded, by default. So `DELETE` a day and `COPY` its folder lost that day. Now it takes
`NEW_FILES`. Every load from a path is remembered all the same, at about 20 bytes a file in the table's entry, or the first
`NEW_FILES` after a plain load would double its rows.

`COPY TO` needs `--export-folder`, and not `--import-folder`, so that nobody can replace the files that others load.

## What it costs

A node's CPU in ms, to load two million rows of five columns. Both builds had our crates at `opt-level = 1`, and took turns on an
overloaded machine, so only large differences count.

| | Runs of each | Before | After |
|---|---|---|---|
| CSV | 13 | 760 to 1,500 | 730 to 1,110 |
| Parquet | 13 | 460 to 700 | 500 to 630 |
| Parquet, with a double for the `numeric` | 3 | 2,190 to 3,050 | 620 to 680 |
