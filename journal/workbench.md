# The workbench: keys from the plan, and one statement for each view

## Which columns are keys

**The problem.** To set a scenario beside its baseline, the page had to know which columns name a row. It guessed from the values. Three
fixes in a row each moved the wrong guess to another query, and `SELECT sum(revenue), extract(month FROM month) … GROUP BY 2` still showed
"Difference 0": the sums told the rows apart, so the months were added up. `COMPARE` had a rule of its own, which ignored every number.

**The options.**

| | Why not |
|---|---|
| A better guess | A year and a count look alike. |
| The binder notes each field's role | Captures store their fields, so it would change the format, and those already stored would lack it. |
| A hidden column with the grouping set's number | It is exact, but a capture with `ROLLUP` has no such column among its terms. |
| **Following each column up the bound plan**, with captures' plans spliced in | Chosen, and the only one built: `capture/src/grain`. It runs only for `COMPARE` and `with_baseline`. |

The price is that it knows how the binder writes grouping sets and picks a key's spelling. `the_plan_tells_keys_totals_and_subtotals` fails if that changes.

**Subtotals.** Folding each key's expression with a set's constants gives the values that all that set's rows have: NULL, or `'All'` after a
`coalesce`. A real group with those values has the same keys as its subtotal. So if every group is there and no keys repeat, the marks are exact.
Otherwise there is no total.

**What adds up.** Allowing only what is linear in sums would refuse a customer's bill, which is a fee plus a rounded, clipped function of a sum,
and whose total is what everyone wants. So the rule lists what does not add up. It errs one way: the plan does not know that a table's key is unique,
so a sum that is merely joined to a table gets no total until the analyst asks.

**`COMPARE`'s old rule stays where the plan is silent:** in an ungrouped table, what is no number is a key.

## Views

Fetching a capture twice and adding it up in the browser took 11 s on 50,000 rows, for an answer of 30 ms. So a view is one statement with a bounded number
of rows. Baseline and scenarios are stacked with `UNION ALL` of `what_if(…)` and grouped, so they share a snapshot, and NULL keys and rows on one side need no
special case. A pivot of 100,000 homes by ten months took 5.6 s until the hidden keys were folded into one before the cube, and then 62 ms.

Errors and counts of rows belong beside their statement, but the server reports them for a whole scenario. The page asks for no rows under each
beginning of the scenario, and gives each statement what is new. That is quadratic, and so waits until the levers rest.

From a click on a view until it is drawn, in ms, three runs, on the data of `speed/workbench.py`. The build was at `opt-level = 1`, on a busy machine,
and the times include the test driver's click. So only the ratios mean much.

| View | 250 rows | A million rows |
|---|--:|--:|
| Overview | 197 to 278 | 176 to 212 |
| Winners and losers | 184 to 223 | 243 to 306 |
| Sweep, with its goal seek | 129 to 244 | 538 to 775 |
| Row by row: `COMPARE` of all, then 10,000 rows | 96 to 175 | 2,689 to 5,224 |
| Row by row: `COMPARE` of each side's first 2,000 | 153 to 201 | 172 to 244 |

The other views took under 200 at both sizes. A typed scenario is paired in the browser, which took 1.5 s for 50,000 rows; a million pass the API's 32 MiB, and are refused.

Long results jumped to their top at each poll, and we blamed the redrawing. The cause was the table's `maxHeight`: with a fixed height it keeps its place through a redraw.

## Files

The browser only proposes the columns' types. An earlier design also decoded Parquet there and sent it as CSV. That second reader knew nothing of what `COPY` checks, such as
a page's checksum, so `COPY` now takes Parquet from `STDIN`. A million lines of CSV took 2.5 s to type, and 1.9 s to load.
