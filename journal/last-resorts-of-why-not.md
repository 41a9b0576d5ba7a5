# What `WHY NOT` relaxes before it says `no_source`

`no_source` was said of rows that a join to an empty list, `DISTINCT ON`, `EXCEPT` or a cross join with an empty table had removed, since none of those had a switch.

| Option | Why not, or why |
|---|---|
| A sentence in `detail` | The verdict stays false. |
| A switch on all of them in every capture | `$switch OR rank = 1` is no first match, so terms would keep all candidates. Most answers would gain an explanation that nobody wants, and sound captures would be in doubt. |
| **A switch on lateral joins, and a second search for the others** | A lateral join drops rows one by one, as a keyed join does. The others are searched on the pinned tables, and only when nothing else explains the row. |

The second search begins with one query, the envelope of all operators, so that a true `no_source` costs one more scan. If the pinned versions are gone or not the user's to read, `detail` says that it was not made.

## A relaxed join to a list

The first plan was the left join that the binder already has. That goes through a domain, which is narrowed only by conditions without parameters. So with a switch on `WHERE jsonb_typeof(x) = 'array'`, the query
as it stands would have failed on the rows that this guards. `decorrelate/padded.rs` keeps the series on top of its rows instead, and gives an empty one a single step of NULLs.
