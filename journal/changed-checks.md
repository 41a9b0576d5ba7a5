# A second reading of changed checks

A test whose expectation changes with the code no longer tests that change. So a reader who wrote none of them (a model, like their authors) went through
what changed in `crates/*/tests` and `crates/bench` between b3086fd and 2928582c, but for the cluster's tests. **Each follows from a stated rule, and none hides a wrong answer.**

| Check | What changed | The rule | Verdict |
|---|---|---|---|
| `unread_columns_of_a_materialised_query`, `subquery_tested_before_any_row`, `computed_twice` | 25 errors became rows. | [An unneeded error may go unraised](../docs/sql.md#how-exact-an-answer-is) | Weaker, as the rule is. Replayed on PostgreSQL 15 with each divisor in `nullif`, the 23 without `WHAT IF` give the same rows. Each file gained needed errors. |
| `declared_types_of_a_new_table` | Answers became 18 refusals. | A scale that hangs on PostgreSQL's plan is refused. | Justified, and the answers that were changed are PostgreSQL's. Nothing held the refusal to its bounds, and it [took in an everyday query](bugs/flag_of_an_outer_join_refuses_a_new_table.md). The list that needs the time zone went without a successor. |
| `key_that_is_shown_twice`, `subquery_repeated_in_group_by` | Two refusals became answers. | | Stricter. The rows are PostgreSQL's. |
| `names_that_several_tables_had`, `renames_after_a_capture`, `unpurged_capture_follows_a_rename`, `views_question_after_a_reload` | Answers became errors, and errors answers. | [Renames and reloads](../docs/sql.md#renames-and-reloads), 1 and 4 | Justified. No answer became another answer, and each new one is that of the table which the text first meant. |
| `session`: `versions`, `names` | `PURGE` succeeds, and a view follows another session's rename. | The same, 1 | Stricter: the rows must be as before, now after a real refresh. |
| `exact`: `foreign` | A zoned time is checked as a `timestamptz`. | [Parquet](../docs/loading.md#parquet) | As strict. `timestamp` and `date` have a test of their own. |
| `session`: `copy_text` | PostgreSQL gets the input without its blank lines. Data after `\.` is left out of a case. | [Text](../docs/loading.md#text) | As strict. We still get the whole input, a short row was added, and `load_text` demands the error after `\.`. |
| `older-sums`, `incomplete-records` | `ACCEPT` is needed; two `55000` became rows. | [Upgrading](../docs/operating.md#upgrading) | Stricter. The old answers are still demanded. |
| `formats`: the upgrade | All nodes stop, under writes. | Old and new nodes never run side by side. | As strict on lost writes. But by default the old test restarted every node of *one* version in turn, and allowed no scenario or write to fail. That was lost, and is back as `rolling_restart`. |
| `formats`: a folder of every format; `format`: `schema` | The current format, and `migrate`'s records, are left out. | Only released folders must open. | Justified until format 2 is released. Then its folder has to be frozen. |
| `writes` | A purge beside an older controller is deleted. | No mixed versions | Justified. Its failpoint is gone too. |
| `workbench.py` | Rewritten. | [Keys and totals](../docs/workbench.md#keys-and-totals) | Stricter. Each old test has a successor, and page errors and foreign requests still fail all. Read, and not run. |
| `access`, `demo`, `statements`, `copy_s3`, `bench`'s `Service` | Moved or added to. | | No expectation was lost. |

## From 2928582c to eed8cb22

Another reader (a model too) read these, and did not run them. **None lets a wrong answer or a lost write pass that failed before. Those marked looser ask for less service.**
"The rule" is that of [a cold start](cold-start.md): an operator is needed where missing voters and up to two restarted ones are a quorum.

| Check | What changed | Verdict |
|---|---|---|
| `protocol`: the catalog's engine | Four `0A000` and four `53200` became answers, and two errors have PostgreSQL's codes. | Stricter. The first four are held to PostgreSQL in `pg_catalog.sql`, and five new cases keep the bound on memory. Three of the answers are checked only by their number of rows. |
| `describe.out`, `with_psycopg.py` | A size, storage `main`, an integer's scale, and a capture's column under a scenario. | Stricter. The size is the node's own, and must only not be 0. |
| `load_inferred` | `3` for `3.000`; the failing export has `OVERWRITE`. | As strict. The value is the same, and without the option the export would not reach its error. |
| `formats`, `voters` | Two more folders; `--moved-from`; a rolling restart. | Stricter. The last is the same test as `rolling_restart`. |
| `cluster`: a power cut; `migration`: a late voter | `cluster recover` | Looser, by the rule. It is run only if a voter is wiped or absent, a node must ask for it, and it must keep every change. Two old disks still need no operator. |
| The lab: ruined disks, a foreign folder, clones, a restart or blackout beside two lost voters | `recover_if_asked` is told which voters are missing. | Looser, by the rule, for the folder, the clones and the restart. Stricter for the blackouts, which took it whenever asked. It is not run if no voter is missing, shares the old deadline, and must keep every change. |
| The lab: `shown_by_three_voters_after_a_restart` | A sleep of 30 s took the place of `await_catalog`. | **Looser, by the rule, and it covers less.** The restarted node cannot serve, so it shows nothing that could later be lost. Recovering would drop the two voters that the story needs. `two_voters_lost_in_commits_then_a_restart` still reads through such a node, but puts no old disk back afterwards. |
| `only_seed_founds_anew_while_all_are_off`, `seed_founds_while_its_cluster_is_off` | `cluster recover` | Looser, by the rule: the wiped seed had a vote. It is run unasked, and its time is added to the wait. The same rows are demanded. |
| `interrupted_recovery_resumes_as_an_old_member` | A second `cluster recover` | Looser, by the rule. That could have hidden the bug, so the logs are first searched for a voter that has stopped. The row is still demanded. |
