# One version on the screen

The workbench drew figures from a capture, its levers' lists and its sheets from today's tables, and its exports from a request of their own. A poll every 5 s was all that tied them together.
So a lever offered a plan that no figure knew, and a file could differ from the screen for good.

## The rows behind a lever

| Option | Why not, or why |
|---|---|
| Today's table while the capture is not stale | That is what the sheet did. It is wrong until the next poll. |
| `sources(capture, table, 'true')` | It lacks the rows that fed nothing, such as the plan without customers that a scenario moves them to. It also reruns the query. |
| `DESCRIBE CAPTURE`'s values | It lists about 32, and only of columns that a class names. |
| **`sources(capture, table)`** | A scan of the pinned version, under the rights and renames that `sources` has already. |

## Learning of a refresh

| Option | Why not, or why |
|---|---|
| Ask `whatif.captures` in each request | That view calls the catalog, asks every lake and judges every capture's staleness. A lever's move does none of that. |
| Refuse an answer of another version, and start again | Under a schedule that is quicker than the page's start, it would never show a figure. |
| **Each answer tells its `captured_at`, and a new one makes all others stale** | One look into the snapshot that the request has anyway. The newest answer is shown at once, and the rest are dimmed or blank until they follow. |

An export needs more than a version, since a scenario may read a table that the capture does not. So it is asked in one request with its view, and the view is redrawn from that.
Fetching the file with every answer would have made each move of a lever cost an export.

The other options on this page were weighed by reading the code, and none was timed.
