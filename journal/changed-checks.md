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
