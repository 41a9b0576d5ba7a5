# Reading the documents against the build

A second reader, who wrote none of the mended code, read README.md, ARCHITECTURE.md and all of `docs/` against version 0.2.2 (494245d).
Another [read them again](#the-second-reading) near the end of the round, and a third [read what changed after that](#the-last-reading).
For 0.4, a reader first [did a job from the manual alone](#a-price-change-from-the-manual-alone), and then [read and split it](#reading-04).

## How

- **Examples.** Every SQL and Python block of the reference, the tutorial, the pandas page and the page on classes was run, and printed what is
  shown. So did the README's and the HTTP page's, on `whatif demo`.
- **Sentences.** About 170 small statements tried the forms, functions, settings, views, rights and error codes that the pages name.
  Bounds and defaults were compared with the code's constants and the help texts. A script followed every link and every path of a source file.
- **The manual.** A lone node was run with TLS off loopback, and given an old `catalog.redb` and none. Five nodes lost two, retired a dead
  one and a living one, lost three, and were recovered. Three nodes on an own etcd met an empty one and an old copy, and accepted that.
- **Refusals.** Every message in the code that 0.2 did not have was listed. Those that need an operator are in [the manual](../docs/errors.md#when-a-statement-is-refused).
- **Promises.** Each sentence that has changed since 0.2 was compared with [the list](../promises/list.md).

## What the program did not do

| The documents offer | It did |
|---|---|
| `--unreachable-timeout-s` is how long a statement waits | Wait 10 s, whatever the flag |
| `variance` and `stddev` with `DISTINCT` | Refuse them |
| Counters to alert on when they grow | Leave them out until then, so that the first growth raises no alert |
| `whatif cluster recover` lists tables and captures | List the catalog's own names for pins too |
| The age of a statement, from `pg_stat_activity` | Write it in ISO 8601 |
| PostgreSQL's errors | Skip an unused column of a materialised `WITH` |
| The same answer after a table is dropped | Refuse a subquery that counts its rows |

[journal/bugs](bugs/README.md) tells what has become of each.

## The second reading

At 0da803f, README.md, ARCHITECTURE.md and all of `docs/` were read again, beside the page of each bug that had changed since 494245d.

- **Examples.** The 32 blocks of the reference, the tutorial, the pandas page and the page on classes printed what is shown, as did the README's and the HTTP page's on `whatif demo`.
- **Messages and bounds.** Each message and constant that the code had gained was listed, and looked for in the manual. It lacked seven refusals, the bound on the text of
  a query on `pg_catalog`, and what to do about a node that reaches few of its neighbours.
- **Sentences.** About 90 statements on a lone node tried what the fixes had changed. Of the table above, all but the recovery's list and the `WITH` were tried again, and hold.
  One of four nodes was retired, and its store had no segment afterwards.
- **Upgrades.** Folders of 0.2 and of 106cc4a were opened, with things in them that those versions got wrong.
- **Links.** A script followed every link, anchor and path of a source file in all pages, the journal's too. Nine paths in the journal had moved.
  One link of [the list](../promises/list.md) is dead, and stays so, since that is kept as it was saved.

What the program did not do:

| The documents offer | It did |
|---|---|
| Scenarios know a table by its old name | Give the baseline, if [an earlier version renamed it](bugs/named_scenario_loses_its_renamed_table.md) |
| A view is PostgreSQL's | Swap two columns of a replaced capture, if [an earlier version made the view](bugs/view_misreads_a_replaced_capture.md) |
| The same errors | Miss one, in [a capture of 106cc4a](bugs/null_operand_hides_another_operands_error.md) |
| The same rows | Keep those of 0.2, in a capture [whose text is now refused](bugs/misread_capture_keeps_its_rows.md), since mended |
| What cannot be computed is refused by name | Call `TABLE pg_roles` a syntax error. That is [mended](bugs/table_of_pg_catalog_is_a_syntax_error.md) |

[The manual](../docs/operating.md#upgrading) has the way round the first four. That is no fix.

## The last reading

The changes from 6492e19 to 5794cf1, which is version 0.2.3, were compared with the documents, and the changelog with the bugs' pages.

- **Examples.** The 32 blocks printed what is shown. The README's three questions and the HTTP page's request were answered on `whatif demo`.
- **The journal.** Each of the 28 open pages is among the known issues, and each script in `bugs/open` has an open page. A script found every file and name that a page
  gives as its test. The tests were not run. No link is dead but the list's.
- **Sentences.** About 650 statements on a lone node were compared with version 0.2.2, and all but 20 with PostgreSQL too. Most were pairs of keys of grouping sets. A folder of 0.2.2 was opened.
- **What the documents lacked.** The `55000` of a portal, the `42703` of a view whose question has a `*`, and the `0A000` of an expression after `ESCAPE` and of an older view whose query is now refused.
  The known issues lacked the subquery over a dropped table's other columns.

What the program did not do, none of which is mended:

| The documents offer | It did |
|---|---|
| A view keeps the columns that its question read | Swap them, if [an earlier version made the view](bugs/older_records_keep_their_mistakes.md) |
| Grouping sets | Refuse [more pairs that are one key](bugs/quoted_number_makes_a_twin_key.md), which 0.2.2 answered |
| PostgreSQL's rows and names | On `pg_catalog`, [leave `pg_stat_user_tables` empty, and misname a subquery with a `*` under a cast](bugs/pg_catalog_keeps_some_of_datafusions_ways.md) |

## Where the documents promise less than in 0.2

| | Since 0.2 |
|---|---|
| P5 | An empty disk was "always safe". It is not for the only seed while all other nodes are off. |
| P8, P9 | Four kinds of thing that an earlier version stored can give a wrong answer until they are made again. |
| P9 | The exception for `MATERIALIZED` now covers some unused columns, and every `WITH` that PostgreSQL materialises. A few subqueries have one too. Some keys of grouping sets, and some trailing spaces beside a `character`, are refused. So is `generate_series` in the select list of `DISTINCT ON`. |
| P13 | A subquery may lack the columns of a dropped table that no class reads. A capture whose terms are in doubt after an upgrade is refused if its tables are gone. |
| P21 | The reference now says that a sweep's ends and values cannot be bound parameters. |
| P30 | The bare names of a question in a view's `FROM` follow the reader's search path. If the question has a `*`, the view fails once any column of what it reads is dropped or renamed. |
| P31 | "Nothing waits for a lock", but commits wait for an administrator's statement that has lost three times. |
| P38 | The disk of a node that is dead when it is retired is the operator's to empty. Values that 0.2 quoted in a failure stay in etcd's files for a day or two, or longer. |
| P39 | A session with temporary tables ends if its node is taken for dead. |
| P43 | A scenario of several seconds may wait over 2 s longer, and so may one that meets an election of the catalog. The exception was for shuffles alone. |
| P44 | A query that is crowded out of memory may have no reply for minutes. |
| P45 | A table with a file that is lost for good takes no writes. |
| P48 | Writes wait a second or two for a voter that limps. The exception was for one that stops. |
| P55 | An analyst captures only in two schemas, and within a share of the disks. |
| P60 | Statements are refused while the log's reader stalls, and other lines are dropped once it is 16 MiB behind. The node used to wait. |
| P67 | Some joins and `DISTINCT` aggregates of long values are refused for memory. |

## What was not checked

The changes from 0da803f to 4d9447b were read for their messages, pages and sentences, and those to 6492e19 for their pages and sentences. They were not run.
The last reading ran no cluster and opened no folder of 0.2. It took the portal's `55000` from the code, and read only the parts of the manual, the reference and ARCHITECTURE.md that the changes bear on.
The second reading did not repeat the first one's runs with TLS, lost nodes, recoveries and an own etcd. It took the new sentences about the log's reader, full disks,
nodes that are cut off and purges without a client from the code and the bugs' pages.

In neither reading was a measured figure made again; each now names its version. Nothing was run under systemd, on S3, in a browser or with JDBC, nor with `etcdctl`,
a full or slow disk, a dispute between two catalogs, or a node near its memory limit. Those sentences, and the remedies for their refusals, were
only read against the code. The times that the manual gives were compared with constants, and not measured. The faults of
[promises.md](../docs/promises.md) were not compared with their code one by one, nor the references of [theory.md](../docs/theory.md) with the papers.

## A price change from the manual alone

A model that had read only README.md and `docs/` did the job of [pricing.md](../docs/pricing.md) on 00dc2947, from Python, on three local nodes.

The bill is a water company's: 3,120,000 weekly readings of 60,000 homes, on 120 tariffs of very unequal use. Each quarter has a standing charge and three tiers, each
rounded to the cent. Half the tariffs cap that, and the others' cap is NULL. Relief and tax follow, and a second rounding. The capture has a row for each of 58,712 homes, and `ALLOW (ALL; WHY NOT)`.

Times are at the client, with the making of a data frame. They are single runs at a load of about 60 on 32 cores, with the nodes' folders in memory, so they show only the order of size.
PostgreSQL 15 took 3.2 s for one rerun, on one core.

| Step | Seconds | Held to PostgreSQL |
|---|--:|---|
| `cluster up`; loading the readings from Parquet; the capture | 2.2; 1.2; 0.31 | |
| Winners and losers, three times | 0.40, 0.19, 0.18 | every row, digit for digit |
| 120 sensitivities, with the steepest bill of each | 0.14 | one point |
| 600: five prices of each tariff, the cap too | 0.46 | three points |
| `brentq`, with ten sheets | 0.15 | every row under the last |
| Four slopes for each home; then two rounds of `linprog` on 480 prices, each billed | 0.53; 0.28, 0.26 | the last gain and steepest bill |
| `SEEK` on the steepest bill | 1.0 | no |
| 10,000 draws of churn | 1.0 | three draws, with the reference's `draw` |
| The same by town; draws that move homes to another tariff | 1.5; 1.2 | no |
| The bridge | 0.04 | all eight subsets. Two shares end in half a cent, and were rounded as the reference says |
| The clone; a refresh after one reading | 0.05; 0.17 | both totals |
| `WHY NOT` for a town whose tariff is not listed | 0.04 | its relaxed query gives the row |
| `trace()` of a home with disputed readings; of that town | 0.015; 0.05 | the readings in and dropped |

Nothing differed. The stumbles:

| What happened | What became of it |
|---|---|
| No page said how to start three local nodes. `cluster up` was named once, on the workbench's page. | The guide begins with it. |
| The reader chose ports of which one was another program's. `cluster up` said nothing, and took 12 s, until the port was free. Only a node's log had the cause. | The guide says that it takes four ports a node. |
| `brentq` failed, since the first goal could not be met under the cap. | The page says what that error means. |
| The page's ceilings need one price for each bill. With tiers it took `linprog`, whose first answer overshot a cap of 3% by 0.015 points. | The page has the method. |
| Finance, with the clone alone, was refused three times: for the scenario, the sheet and the tariffs. The last hint offers a `BY`, where a `GRANT` was wanted. | The page has the grants, and runs them. |
| A sweep after `CREATE TABLE AS`, in `COPY` or after `EXPLAIN`, and `COMPARE` in a sweep, are bare syntax errors. | The reference gives the forms that work. |
| The hint for `random()` does not name `draw`. | The reference does. |

A wrong guess: the reference says that each point is asked by itself if the `SELECT` reads a second capture, so a sweep against the clone was expected to be slow. Its 120 points took 0.25 s.

## Reading 0.4

`operating.md` had 9,300 words for five readers: whoever installs, has met an error, sizes a node, writes alerts, or has lost a cluster. Taking out only the errors would have
left 7,100 words, so each got a page. The reference had a second table of errors, which is merged into the first, and its rarest cases came before captures, and now come last.
The manual as a whole did not get shorter: nearly every sentence has a limit or a remedy, and more were missing than could go.

All of this ran on 00dc2947.

- **Examples.** The 48 blocks of seven pages print what is shown, as do the README's questions and the HTTP page's requests on `whatif demo`.
- **Sentences.** 99 statements tried forms, functions, limits and codes. Flags were compared with `--help`, views and settings with a node, metrics with a node and the code, and most limits with their constants. A script followed every link.
- **The guide.** A lone node ran with TLS off loopback, and a single founder waited for `cluster init`. Three nodes of 0.2.3 were upgraded. Five nodes in three zones restored a backup of three nodes, lost the zone of one node
  (a write took 9 s), replaced it, lost two nodes and then a third, and were recovered in 13 s. The signed total was the same whenever it was answered.
- **What was false.** `UPDATE` and `DELETE` were said to rewrite each file that they touch. They mask rows.
- **What was missing.** The bounds behind `54001`, such as 2,000 parts of a scenario. That a node uses one core for each 768 MiB. The default number of shards, which cannot be changed later. That paths must be absolute.
  Limits on records, row groups, partitions and stacked scenarios. Four metrics, and that a counter is absent until it counts. What a voter and a placement group are.
- **Poor messages.** `pg_class` beside a table "does not exist". A restore names a schema in its way as `"ada."`. A hint says "Capture again" where `ALTER CAPTURE … ALLOW` would do.

Not run: systemd, the packages, S3, an own etcd, the workbench, the clients other than psql, psycopg and pandas, full disks, overload, a node near its memory limit, and most rows of the tables of log messages.
