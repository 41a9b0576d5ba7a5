# The workbench: one statement for each view

**The problem.** The page fetched `SELECT *` of a capture twice and added it up in the browser. An outside review found that a lever's move on
50,000 rows took 11 s for an answer of 30 ms, and that 570,000 rows gave only an error.

**The design.** A view is one statement with a bounded number of rows, and a drawing of them. Baseline and scenarios are stacked with
`UNION ALL` of `what_if(…)` and grouped, so they share a snapshot, and NULL keys and rows on one side need no special case. `COMPARE` would have held both
sides on one node. No other design was built.

**A key with many values.** A pivot of 100,000 homes by ten months ranked all its cells to show 500, in 5.6 s. With the hidden keys folded into one
before the cube it took 62 ms (one run each, on a busy machine).

**Who said what.** Errors, counts of rows and reruns belong beside their statement, but the server reports them for a whole scenario.
The page asks for no rows under each beginning of the scenario, and gives each statement what is new. That is quadratic in the number of statements,
and so waits until the levers rest.

**Files.** `INFER` needs a path, which only administrators may name, so a dropped file goes to `COPY … FROM STDIN`, and the browser chooses the types. That
repeats some of `load`'s inference. `INFER` from `STDIN` would replace `data/csv.js` and `data/parquet.js`.

## Measurements

`speed/workbench.py`: a million result rows, a grid of 25 by 10, 40 moves for each view, headless Chromium without a GPU. The 32 cores were
shared, and no run was on a quiet machine. The figures are from the answer's last byte to the end of the frame: median, worst.

| | Load average | Overview | Side by side | Waterfall | Winners and losers | Tornado |
|---|--:|--:|--:|--:|--:|--:|
| At first | 210 | 69, 167 ms | 24, 60 ms | 23, 44 ms | 31, 57 ms | 27, 52 ms |
| A drawing is kept until there is a new answer | 207 | 68, 168 ms | 30, 121 ms | 24, 36 ms | 26, 58 ms | 20, 56 ms |
| Charts keep their data sets | 77 | 42, 75 ms | 23, 38 ms | 18, 26 ms | 20, 28 ms | 20, 48 ms |
| The same drawings again | 144 | 57, 152 ms | 28, 72 ms | 24, 64 ms | 24, 43 ms | 15, 32 ms |

The load explains as much as the changes do. Every median is under 100 ms, but only at the lowest load was every move. In the last run, from the key's press to the end of the frame, the
medians were 101, 76, 71, 113 and 43 ms. We guessed that the grid's sticky headings were dear; without them a move took as much CPU time.
