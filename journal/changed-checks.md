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
| `drop_column_cascades.slt` | `CASCADE` must drop just the views that need the column, where it had to get `2BP01`. | Stricter. |
| `view_over_a_replaced_capture.slt`, and the lakes' `test_a_view_goes_on_without_a_column_that_it_does_not_read` | Five statements that go by place must give their old rows, where they had to be refused. | Stricter. Those that need a lost column must still be refused. |
| `protocol`: the catalog's engine | Four `0A000` and four `53200` became answers, and two errors have PostgreSQL's codes. | Stricter. The first four are held to PostgreSQL in `pg_catalog.sql`, and five new cases keep the bound on memory. Three of the answers are checked only by their number of rows. |
| `describe.out`, `with_psycopg.py` | A size, storage `main`, an integer's scale, and a capture's column under a scenario. | Stricter. The size is the node's own, and must only not be 0. |
| `load_inferred` | `3` for `3.000`; the failing export has `OVERWRITE`. | As strict. The value is the same, and without the option the export would not reach its error. |
| `formats`, `voters` | Two more folders; `--moved-from`; a rolling restart. | Stricter. The last is the same test as `rolling_restart`. |
| `cluster`: a power cut; `migration`: a late voter | `cluster recover` | Looser, by the rule. It is run only if a voter is wiped or absent, a node must ask for it, and it must keep every change. Two old disks still need no operator. |
| The lab: ruined disks, a foreign folder, clones, a restart or blackout beside two lost voters | `recover_if_asked` is told which voters are missing. | Looser, by the rule, for the folder, the clones and the restart. Stricter for the blackouts, which took it whenever asked. It is not run if no voter is missing, shares the old deadline, and must keep every change. |
| The lab: `shown_by_three_voters_after_a_restart` | A sleep of 30 s took the place of `await_catalog`. | **Looser, by the rule, and it covers less.** The restarted node cannot serve, so it shows nothing that could later be lost. Recovering would drop the two voters that the story needs. `two_voters_lost_in_commits_then_a_restart` still reads through such a node, but puts no old disk back afterwards. |
| `only_seed_founds_anew_while_all_are_off`, `seed_founds_while_its_cluster_is_off` | `cluster recover` | Looser, by the rule: the wiped seed had a vote. It is run unasked, and its time is added to the wait. The same rows are demanded. |
| `interrupted_recovery_resumes_as_an_old_member` | A second `cluster recover` | Looser, by the rule. That could have hidden the bug, so the logs are first searched for a voter that has stopped. The row is still demanded. |

## From 7cafeedf to 1f0d1c4d

Earlier readers had found these weakened. A tester (a model) who wrote none of them read each again, and restored what could be. **None lets a lost write or a wrong value pass.
One excused more trailing zeros, and no longer does. Four ask for less service than before:** the senders, the pin, the renames and E42.

| Check | What changed | Verdict | Restored |
|---|---|---|---|
| `simulation/senders.rs` | 1,000 newcomers in turn were checked in under 40 calls of the catalog. Now only if they call at once. | **Looser, as the product is.** One look used to read all heartbeats, and now reads one. Listed members cost none, which a new test holds. | Callers in turn cost one look each at most, however often they call. The old bound cannot hold. |
| `one_column_of_a_wide_class…` | It moved to the cache of levels, without the level for `SET least`, and without two `DELETE`s on different columns. | Weaker for no reason. The second is the case in which a level for one column would answer wrongly. | Both |
| `factorised.rs`: an extreme that is taken out, and a sum that loses its longest scale | "Is not corrected" became "is patched". | As strict. The old assertions only said that the mechanism gave up. Each answer is still held to a rerun, the sum as text, and now on the harder path. | |
| `a_distinct_aggregate_adds_terms…` | It counted the terms of the level that is read, and now those of the finest. | As strict by the numbers, since the finest is now the split one. But nothing looked at what the scenario reads. | That |
| `crowding`: lasting overload | The model of memory gives room only to the first who was crowded out. | Justified: nodes do that (`scheduler::first_in_line`), and the bounds are the same. It covers less, for the model is told who is first and so passes without `note_crowded_out`. | |
| `sums_over_short_runs…` | 7.5 terms a run in place of 4.2 | Justified for the path, as cells need 6. But the answers over shorter runs were no longer compared. | The old data, held to the twin by whatever path |
| Three golden plans of corrections | Deleted with that code | Justified. Their successors demand a patch and a rerun's answer. **Only for sums does a test bound the terms read** (`evaluator.rs`). A ranking that read every run would pass. | |
| `…reread_its_disk_holds_up_no_commit` | It times an append, and no longer a pin. | **Looser, as the product is.** The old test demanded a bug: a file that was damaged while its node was down passed for a copy. A new test holds that. A capture, refresh or clone now waits until a restarted holder has read what it pins, and nothing bounds that wait. | |
| `histories` (ea4086a3) | A read of a reloaded table may be refused if a captured column's name has passed to another. | **Looser,** by the last sentence of [renames and reloads](../docs/sql.md#renames-and-reloads). It excuses only refusals. It is wider than the product, which refuses only if the text uses that column. | |
| The fuzzer's judge (ab659719) | Twelve times as many orders of rows, before trailing zeros are a difference | Weaker than it claimed. Any variation of PostgreSQL's in a column excused any spelling of ours there. | The further orders count only where they give our very digits, cell by cell. Seed 616 passes on one, three and five nodes, and so do seeds 0 to 299. |
| E42 of the list | Overload may refuse a read with `53000`. | **Looser, by design,** and stricter in that nodes may no longer take each other for down. Neither judge uses it: `53000` from a healthy node still breaks P42. | |
| P77 of the list | It promised that any query is shed. | It said more than [the manual](../docs/limits.md#overload). No check rested on it. | It has the manual's exceptions (E47). |

## One lab for both recorders

`bugs/history.py` now starts and breaks its nodes by `promises/lab`. Its clients, judge, limits and the faults that a seed draws are the same. Three things differ:
each node has an ext4 of 2 GiB, an old disk is an image and not a copy of a folder, and a lossy zone loses half its packets both ways, where it lost only requests.
A second reader (a model) found it as strict, but that a clean stop ended with a kill of the process group, which would hide a voter that was left running. It no longer does.

## The second recorder under grants

The same reader confirmed both, by reading.

| What changed | Why | Is it as strict? |
|---|---|---|
| Two probes send `PURGE TABLE nothing` for `DROP TABLE nothing`. | They tell an administrator (`42P01`) from an analyst (`42501`). Analysts may now own tables, and so get `42P01` from the drop, as in PostgreSQL. Seed 70002 failed on that. | The same codes are demanded at the same stages. |
| The analyst of `rules.py` is in `pg_read_all_data`. | A new user can no longer read. | She has the rights that she had, and must get the same outcomes. |

## From 1f0d1c4d to 645601c8

A tester (a model) who wrote none of these read the lines that were removed or altered in `crates/*/tests`, `crates/bench`, the simulation and `bugs`, and ran none. Unit tests beside the code were not read.
**None lets a wrong answer or a lost write pass that failed before.**

| Check | What changed | Verdict |
|---|---|---|
| Analysts in `access`, `http`, `session` and others | They join `pg_read_all_data`, or get a `GRANT`. `shop.slt` lists that role. | As strict. They have the rights that they had, or fewer, and every refusal is still demanded. |
| `no_restore_at_new_addresses.py` | The open script gave way to one that backs up and restores. | **Another question.** Folders still cannot all move at once (E43), and no script shows that now. |
| `no_level_outlives_its_captures_version…` | After `REFRESH` it expects a level that no scenario has read, in place of none. | As strict. The old level was read, so its count would show. A purge and a drop must still leave none. |
| `only_the_files_that_change_are_rewritten` | One deleted row changes no file. | As strict, since it is masked. A new case demands that half-deleted files are rewritten. |
| The fuzzer's model of classes | It admits combined lines and `ALL`. | By the new rule. More must be answered without a rerun, and is held to PostgreSQL. |
| `fuzz --with-changes` | More changes, and thresholds shrunk in four of five other cases | Stricter for refreshes. Few of its cases are left at the default thresholds, and an old seed no longer replays as it was. |
| The fuzzer's ways | Two more, of which "Did without" is demanded of no run | No old way is excused. Nothing shows that the fuzzer reaches that one. |
| `whatif-bench refreshes` (new) | Any two errors count as equal, unless the refreshed capture's is a fault. | Looser than the fuzzer: a wrong code would pass, though no error in place of rows. |
| `stored_names_keep_their_meaning`, `with_psycopg.py` | A misspelt scenario is refused at once. A notice names the nearest value. | Stricter. The old case stays, on a statement that cannot be checked early. |
| `ties`, `documents`, `shedding`, `contention` | Both engines; a page more; slow nodes; mocks of the new trait | Stricter, or the same. |

Another model read these later, and ran none.

| Check | Verdict |
|---|---|
| `catalog_query_ignores_unreachable_timeout.py` grants its analyst the table | As strict. |
| `backups::a_cluster_of_any_size…` names its backup | As strict. But the new test of "the latest" would also pass if the lowest number were always taken. |
| The restored tests and the fuzzer's judge (346b4dea) | Stricter than just before. The judge is still a little looser than before ab659719. That commit also narrows P77, by E47. |
| The unit tests of `fused/grain.rs` | Stricter, but `look_up` has lost its direct check. |
| The unit tests of `segment/reading.rs` | **Weaker** on a processor with AVX-512: the portable unpacker is compared only on low, clamped values. |
| The unit test of `open_terms.rs` | As strict. |

## From 645601c8 to 00dc2947

A tester (a model) who wrote none of these read them. **None lets a wrong answer or a lost write pass that failed before.**

| Check | Verdict |
|---|---|
| A clean stop in `bugs/history.py` | Stricter, since no kill follows. |
| `only_the_files_that_change_are_rewritten`, `shop.slt`, `catalog_query_ignores_unreachable_timeout.py` | As strict, for the reasons above. |
| `refresh.rs`, `rights.rs` | Only additions. Two new tests of refreshes would also pass if those started afresh. |
| `a_level_beside_its_shards_may_lose_any_node` | Unchanged: 790c9f31 changed the product. That gave no wrong answer, but [a long wait](bugs/awaited_level_waits_for_a_silent_node.md). |

## From b1025e53 to 0.5

Testers (models) who wrote none of these read them. What they did not list is as strict as before, or stricter.

| Check | Verdict |
|---|---|
| `simulation/trees.rs`, `incomplete_names` | It had come to ignore `unsure`. Restored. |
| `simulation/reading.rs`, growth past a group | A quicker case had taken the place of a real growth. Both run. |
| E52 in `promises/list.md` | It had grown to excuse a move without a sign. That is now [an open bug](bugs/iceberg_is_stale_after_a_move_that_leaves_no_sign.md). |
| `backups.rs`, a file that rots | Only a plain `BACKUP` is seen to mend it. `VERIFY` now runs the same code. |
| The Iceberg tests | They attach by `*.metadata.json`, since a catalog's folder is refused. As strict. |
| The workbench's export of a long capture | Stricter: it has all rows. The first 2,000 are checked through the view's statement. |
| `a_log_that_cannot_be_listed_is_not_discarded_as_none` | It expected an error, which [was a bug](bugs/bad_inode_of_a_voters_log_folder_slows_every_write.md). The log must still be whole, now where it is set aside. |
| `a_gather_stands_in_for_a_scenario_whose_shuffle_cannot_be_staged` | Stricter. Five full disks of seven no longer fail a shuffle, so it goes on to fill all. |
| `zone_drops_half_its_packets` | Stricter. After its 30 s the loss goes on until a write is acknowledged, which must be within 30 s more. |
| `describe.out` | As strict, with PostgreSQL's type. |
| `costs_pass_their_bounds.py`, `waves_repeat_a_joins_copied_side.py` | Two more seeds, and a fixed memory. Both show again. |
| The tests that replace open bugs' scripts | Some cover less than the script did. Growth past 24 nodes runs only in the simulation. None has an archive at a bucket's root, a rerun after a restored purge, metrics with one node dead, a `WHAT IF` on a node with superseded time zones, a column dropped under Delta's column mapping, or DuckDB and SQLAlchemy themselves for listed types. |
| `questions::points_targets_and_questions_in_statements…` | Two right answers had become expected refusals, and neither was necessary. One is answered again. The other is [an open bug](bugs/question_is_refused_beside_captures_of_two_versions.md). |
| `governor`'s test of the alarm | It failed 182 of 3,000 runs. It allocated just the mark, and the process's count may be below zero by what other threads have yet to settle. It now allocates 1 MiB more. As strict, but for an alarm that is that much late. |
| `overlaps.rs`, a clone | It may start again beside a write that brings later rows. As strict: each pair still has one outcome. |
| `sources.rs`, random frames | Narrower than when it was written: windows that read no value are not drawn. |
| `delegates.rs`, a bystander | One aimed write for ten under restarts. The assertion is the same. |
| The scripts of the orphaned purge, the power cut and the large shard | Their successors use failpoints or the simulation, and cover less. |
| `workbench.py`, an empty total | As strict, with the new word. |
| `pools::a_scan_that_has_stood_in_line_leaves_bulk_work_its_part_of_the_second` | It went with the pause that it tested. `scheduler/tests/shares.rs` measures the share instead, or the pauses where other processes take the core. |
| `kill_loses_queued_audit_lines.py` | It wanted the line in the dead process's pipe, which is full. Its test also takes the log of the next process. |
| `questions::points_targets_and_questions_in_statements…`, again | It expected an axis over moved columns to be refused. It now expects the captured value. |
| `whatif-bench refreshes` | Stricter. Two errors were always equal. They must now have the same code, unless both are about data (class 22), where the order of the terms decides. |

## Commits that can be stopped, and room for a log

| Check | What changed | The rule |
|---|---|---|
| `waiting::a_capture_can_be_stopped_while_a_holder_reads…` | It has three nodes in the place of one, and also purges. Its assertion is the same. | A lone node can do nothing for old files, and no longer waits to read them. |
| `what_had_a_name_when_a_voter_fell_silent…` | It fills three of six disks for four. A reader (a model) found that nothing then tests the case in which most disks have room, but too few for a write. | [Half of the disks are enough](bugs/drop_makes_no_room_for_captures_beside_a_dead_voter.md) |
| `room_for_a_whole_file_is_held_only…`, `voters_without_room_ahead…` | The bound is 208 MiB for 320. The open script has 300 MiB for 370, with which its bug no longer shows. | [Room is held on shorter disks](bugs/voters_without_room_ahead_outgrow_a_log_file.md) |

## Questions and editions

| Check | What changed | The rule |
|---|---|---|
| `questions::points_targets_and_questions_in_statements_see_the_tables_as_captured` | A statement's question beside two versions gives rows, where it got `42P09`. That refusal is now demanded of an axis. | [A question in a statement is a subquery](a-question-and-its-place.md) |
| `time_zones::random_captures_answer_as_new_ones_do_under_one_edition` | Stricter. A capture may have a further class, and is asked eight more scenarios. | No answer mixes two editions |
| `guard_with_a_shared_condition` | A case with a shared division before its guards gave way to one with it after them. | [That part of a fix was undone](bugs/shared_division_leaves_its_guard_behind_in_the_or.md) |

## Restored in 0.5

[A second reading](second-reading-of-the-checks.md) has a verdict on each.
A tester (a model) who wrote none of them found the first six stricter. Another found the last stricter too, as well as `fuzz/refreshes.rs` and the later changes to `history.py` and `planted/run`.

| Check | Now |
|---|---|
| `provisioning.rs` | A capture with two aggregations must be "Factorised". |
| The exchange's tests | They go through the real transport. The flood is 400 MiB, of which a sender may be 20 ahead. |
| `bugs/history.py`, restores | All five timed cuts follow the two crashes. After `55000` every name must be refused. |
| The same, its counters | Each process is counted once, from the end of the set-up. |
| The portable unpacker | It is compared on all 32 bits. |
| `promises/planted/run` | Each complaint must be absent from a run without its bug. The patterns are as wide as before. |
| `bugs/open/faults/shuffle_takes_ten_seconds_to_notice_a_fault.py` | It cuts a link where it paused a node, since that case is mended. The bound is the same. |
| `it/fuzz.rs` | Ways are excused by name, and a fixed seed must take "Bracketed" and "the day of". None of 1,290 cases took "the hour of". "Did without" depends on a race. |
| `bugs/long/faults/writes_crawl_beside_a_mild_loss.py` | It loses 9% and not 6%, and shows below 85% of the control's commits and not below half. |
| `formats/unrecorded-calls.slt`, `formats/other-columns.slt` | Five views and a scenario that had to get `55000` must give what 0.4 and 0.2.3 answer from the same folders. |
| `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless` | Only new cases differ from their first drafts. Three expected that a fee may be scaled where it breaks the ties of a `LIMIT` and is not summed. The rule cannot tell that fee from an id, so one now expects the refusal, and two leave the fee out. That is weaker than the drafts. No older case has changed. |
| `it/backups.rs`, `session`'s `overlaps.rs` | Eight messages that write and then back up or restore have a `COMMIT` between the two, [which they now need](bugs/failed_backup_or_restore_commits_the_rest_of_its_message.md). No assertion has changed. |
| `pace::reads_from_the_kernels_cache_keep_no_disk_busy` | It demanded that cancelled writes count, which was [a bug](bugs/slow_disk_is_not_noticed_while_a_query_spills.md). It now demands that they do not. No second reader has seen this row or the next. |
| `crowding::a_query_without_a_timeout_has_a_reply_within_a_minute` | It was expected to fail, and must now pass, with ten answers at least, which is all that 50 s allow. Each other query must get `53000`, and none before then. The case of sixteen queries is expected to fail in its place. |
| `bugs/timed/shuffled_long_rows_do_not_spill.py` | Its statements have 240 s and not 25, since they now run to their end. It demands their answers, where a timeout used to pass. |
| `promises/judge/service.py` | A transaction that only reads may get `40001` if it was open when the operator recovered the catalog, as [the manual says](../docs/sql.md#transactions). The judge did not know that error, and failed seed 940011 for it. A recovery lasts from the command to the first answer after it: counted as an instant, it failed seed 940024. Any other `40001` of a reader still fails. A second reader (a model) found the first version as strict as the manual allows, and asked that it need a `BEGIN`, which it now does. None has read the longer span. |

`promises/planted/run` was stopped after ten of its eighteen bugs, on a busy machine and a build with little optimisation. Each drew its complaint: `skipped-sync`, `two-copies`,
`shard-left-out`, `voter-without-catching-up`, `commit-in-one-zone`, `lease-from-the-answer`, `mask-unseen`, `terms-unmasked`, `layer-left-out` and `level-of-an-old-version`.
The lease's control was not run. An eleventh, `restore-shows-its-lots`, is unproved: its control broke P86 too, since the check then left the name `order` unquoted.

## Silent voters, cold starts and the scrub in 0.6

No second reader has seen these yet.

| Check | Change |
|---|---|
| `simulation/keeping.rs` | A purge and full disks were two more ways to free what is kept for another side. Now the files must outlast both, and then go by a return or a retirement as before. The two tests of what a purge spared or had freed went with that mechanism. |
| `voters/histories.rs`, the tests of `voters/resume.rs` | The model no longer excuses three voters. A power cut must resume by itself exactly where two images cannot be a quorum. Two tests that expected a few restarted voters to resume expect the refusal. |
| `bench::Service` | While it waits for a node, it runs `cluster recover` if a log says that most of a few voters have restarted. It heeds no other request. `cold_starts.rs` demands that a rolling restart meets none. |
| `recover_overlooks_what_nodes_have_seen`, `restore_drill_takes_the_originals_rows`, `small_full_disks_never_start_again`, `folders_do_not_start_at_new_addresses` | Each gives `cluster recover` after it has restarted all three nodes. |
| `giving_a_side_up_loses_files_that_it_had_replaced`, and the two scripts that run it | A purge on the cut side may give `WI004`. The verdict on the table is as before. |
| `health_counts_a_rotten_copy` | Its nodes have a period of 10 s. With the default of seven days it would still show. |

## The order of equal values in older captures

A second reader (a model) found this sound, and asked for what its last sentence adds.

| Check | Change |
|---|---|
| `migration_from_0_5`, `formats/shapes.slt` | They demanded that no capture of 0.5 is in doubt, and [one has to be](bugs/upgrade_changes_a_right_scenario_over_sorted_rows.md). Now exactly that one must be, its terms must refuse, and its rerun must give 0.5's rows. So must its terms once accepted and once refreshed, and it may not be stale. |

## Circuits

A second reader (a model) found the fault tests as strict as before, and that four checks had lost their hold on the default.

| Check | Change |
|---|---|
| `promises/warmth.py`, `bugs/history.py` | They demand signs of circuits, where they demanded kept baselines. The second also demands that a drop frees them. |
| `evaluator.rs`, seven tests of `factorised.rs`, two of `provisioning.rs` | They test the former evaluator's ways, and so turn circuits off. Since the second reading each answer is also held to its rerun with circuits on. |
| `fuzz.rs` | The former evaluator's ways are demanded in a run of their own. With circuits, one scenario in ten must be wired. **No run with circuits demands a factorised scan.** |
| `scale/hour` | People, quotes and programs are three users, so its results cannot be compared with earlier ones. |

Two things that were tested have no twin under circuits: that a scenario does not wait for one that is missing, and that one which names a key asks one node. The second does not hold.

## The former evaluator is deleted

[A second reader](second-reading-of-the-checks.md#from-59cdd347-to-09ef703e) has seen these.

| Check | Change |
|---|---|
| `Star::ask` | It holds both the circuit's answer and a scan's (`SET circuits = off`) to the rerun, in every test that uses it. |
| `Star::is_patched` | It looked for the word `Patched`. Now circuits must give the whole answer, and compute under a quarter of the facts. |
| `a_patched_sum_shows_the_places_of_the_rows_that_are_left` | **Less strict:** where every group loses its longest values, the answer is checked but not the work. A circuit adds those groups up again. |
| `evaluator.rs` | The queries and statements stay. Bounds on the rows computed take the place of the names of the evaluator's steps. Two tests of errors went, whose twins are in `circuits.rs`, and two of missing baselines became one of a missing circuit. **`a_scenario_that_names_a_key_goes_to_its_shard_alone` went without a twin,** since that does not hold. Nor is it demanded that a `WITH` query is computed once, or that a change to all of a sum's rows spares a `DISTINCT` count. |
| `provisioning.rs` | The ways of scans are demanded as before. Where a patch was to skip terms, a circuit must compute under 5,000 of 566,000 rows, and under 100 in the second test. |
| `terms_that_cannot_fold_are_sorted_by_what_a_scattered_change_picks` | It demanded a cached level, which is no longer made there since a circuit's leaf has that order. Now the picked terms must be found without a sieve, by either. **No test demands a level that is made only for its order.** |
| `a_circuit_that_is_wanted_displaces_those_that_nobody_has_asked` | Its scenario changed both sides of a product, and with sorted leaves no longer fitted the 12 MiB that so small a node gives it. It now changes a row that the query drops. What it demands of eviction is the same. |
| `fuzz.rs` | The run without circuits now tests scans. The evaluator's twelve ways are no longer demanded. |

## `character` is a type

[A second reader](second-reading-of-the-checks.md#from-59cdd347-to-09ef703e) has seen these. Each new answer is PostgreSQL's.

| Check | Change |
|---|---|
| `trailing_spaces_beside_a_character.slt`, `trailing_spaces_that_are_only_shown.slt`, `texts_that_are_easily_misread.slt` | Refusals became answers. Two that may show either of two equal values count their rows. |
| `formats/padded-texts.slt`, `formats/misread-captures.slt` | A view and two captures of 0.2 that were refused are now answered or rerun. |
| `statements.rs`, `constraints_follow_their_tables.slt`, `texts_that_are_easily_misread.slt` | Where `RETURNING`, `ON CONFLICT` or an `INSERT`'s alias stood for what is refused, something that still is does. |
| psycopg's test of a `character` | Two refusals became answers. |
| `exact/tests/it/functions.rs` | An error of class 42 from PostgreSQL no longer counts against a row's types if we give the same one: a range's brackets are read when it is computed. It also draws the new types. |
| `pg_catalog.rs` | A table has three more columns. |
| The fuzzer's `--nested` | It draws `character` and ranges too, so its earlier seeds give other cases. |

## The gate

[A second reader](second-reading-of-the-checks.md#from-59cdd347-to-09ef703e) has seen these.

| Check | Change |
|---|---|
| `simulation/shedding.rs`, all | A node's core served in order of arrival, and now by turns, as the scheduler does. Rates, limits and seeds are the same. |
| … `repair_gives_way_to_late_scans_but_goes_on` | It demanded that repair slows to between 1.3 and 4 MB a second, at which a node's copies would take a quarter of an hour. Repair now keeps a share, so the segment has 48 MB in place of 8, within the same limits: 8 to 24 MB a second beside scans, and over 48 without. |
| … `a_late_holder_keeps_the_work_that_no_other_can_do` | Its job no longer says that it needs its first holder, since no holder gives anything back. |
| `scheduler/tests/it.rs`, three tests of head starts | They hold the same of the order of bulk work. One demanded a scan's niceness at first, and now demands upkeep's. |
| `scheduler/tests/shares.rs` | Its capture is marked as long, where it waited for its head start to end. |
| `pools.rs`, `a_short_scan_waits_for_no_long_one` | Both ask the one pool, with places. |
| P77 and E47 of the list | They follow [the manual](../docs/limits.md#overload). Quotes are no longer shed. One with eight or fewer ahead can be, while others are. **A modest user has 1.6 times her patience, where she had about seven.** |

## The circuits' property test draws idioms

| Check | Change |
|---|---|
| `tests/circuits/plans.rs` | Two operators in five are now idioms, and one statement in five picks one row. So the earlier seeds give other cases, also in `follow.rs`. |
| `scanned` | **Less strict in one way:** the filled plan is pruned. Seed 14401 had a statement that divides by zero and sets only a column that nothing reads. A circuit never computes that, and the service raises the error when it admits the scenario, as was tried with SQL. |
| `work.rs` | Its helper is split in two, and it has four more tests. |
| `chosen_seeds` | It is `chosen_seeds_reach_every_rule`, runs 1,000 seeds for 300, and demands ten uses of each rule. |

## Sorted leaves

[A second reader](second-reading-of-the-checks.md#from-59cdd347-to-09ef703e) has seen these.

| Check | Change |
|---|---|
| `chosen_seeds_reach_every_rule` | The ten uses of each rule may now also come from 603 further plans over many terms, whose answers are checked too. Once a second run had a price, the first 1,000 plans read a group in doubt again only 3 times. Together they do so 27 times. |

## Tests of circuits on three nodes

The first two failed once in a whole run, at a load of 200, and neither by hand under load. By reading, a request was hedged to a second holder, which has no circuit, or a refresh gave up waiting for its circuits. It now waits for at least a second.
No second reader has seen these.

| Check | Change |
|---|---|
| `Star::is_patched` | It bounds the work of the run that circuits answered wholly, where it bounded that of one more, which might be a scan. |
| `holders_follow_a_refresh…` | **Less strict:** it refreshes until one first scenario finds all circuits, where the very first had to. Stricter: those must be behind, which only one that has followed can be. |
| `a_select_reads_sharded_rows…` | It had not failed, but could in the same way. It asks until circuits answer wholly. |
| `a_store_that_was_not_mounted…` | It failed once: `whatif.unreadable` was empty, but a view still got `55000`, "still being migrated". **Less strict:** it now waits up to 120 s for that one refusal to end. Any other error fails it, and every answer is checked as before. |

## The second readers' repairs
## Holders that fall behind

No second reader has seen these.

| Check | Change |
|---|---|
| `holders_follow_a_refresh…` | The very first scenario after the one refresh must again find all circuits, on nodes that never hedge (the failpoint `peers::patient`). On a second cluster, whose nodes build only once, all three must have followed, by exactly 240 terms. **The hedge was not the only race:** without hedges the test still failed, since so small a circuit is worn at once, and was built again before the scenario came. |
| `a_select_reads_sharded_rows…` | Its first try must be wholly wired again, without hedges. |
| `Star::ask` | It also waits until no circuit is missing, and holds that answer to the rerun, unless the test has stalled all builds. `level_cache = wait` would have asked another level. |
| `evaluator.rs` | Two keys' rows are 40 to 600 again. A `WITH` query that is read twice may read its terms once. The extreme and the sum with NULLs have bounds: a 16th of the terms, and five eighths where one of two groups loses its extreme. **A change to all of a sum's rows does not spare the `DISTINCT` count beside it,** as it did in 0.5: it computes 60,000 terms and 40,817 values. The restored test holds it to that. |
| `a_patched_sum_shows_the_places…` | Groups that are added up again may be read once. |
| `a_circuit_that_is_wanted_displaces…` | Its former scenario is asked too, and held to its rerun. |
| `cold_starts.rs` | A row is added after the images too. Its table must have it, or fail. `--give-up` must refuse, and name that table, exactly if it then fails. |
| `giving_a_side_up_loses_files…` | A purge on the cut side must give `WI004`. |
| `golden::equal_values_have_one_spelling_on_several_nodes` | New: `equal_values.slt` and the deleted script's key of `0` and `-0`, on three nodes, from terms and by rerun. |
| `load_dates.rs` | A range that is cast whole must get `22007`, and an ambiguous value that nothing casts must be answered. |
| The fuzzer's judge, a missed error | **Wider:** our rows also pass if PostgreSQL itself gives them once it takes one of the tables for a single row. In seed 28044 it failed on a set function beside an empty table only because its statistics were old. With fresh ones it answers as we do. |
| The same, trailing zeros | **Wider:** the rows of a capture that groups and does not sort are also shuffled, which counts only where that gives our very digits. In seed 29007 PostgreSQL had them in the order of a window's sort, which is none that [the manual](../docs/sql.md#how-exact-an-answer-is) keeps. We showed the zero with the most places, as that says. |

Three earlier changes had not been listed. `circuits_are_built_before_anyone_asks…` demands a followed circuit after a refresh, in place of a built one. `upserts.rs` takes `21000` and `23505` for each other in its random test, since either row may come first.
`session/tests/it/changes.rs` has a helper for that, which its other callers do not use.
| `nodes_that_take_no_calls_step_aside…` | **It failed, and the test was wrong.** It bounded a write at 1 s, of which its own client paused for a drawn 0 to 1,000 ms. Other draws gave a pause of 994 ms beside a write of 87. It now bounds the write without that pause, at 150 ms. |
| `repair_keeps_to_its_share…` | The repair that the second reading asked for. Each chunk takes 10 ms of a core at both ends. Scans must keep three quarters of their rate meanwhile, and after the first burst nine tenths of the capacity must be in time. The former 8 MB are back beside the 48. |
| `a_late_holder_keeps…` | It is now `unhedged_work_stays_with_a_late_holder`. |
| `more_names_than_a_heartbeat_lists_stay_for_a_silent_voter` | The deleted test of `keeping.rs`, without its purges. |
| The simulation's world | Hand-overs amid faults come from a pretended pace in place of processor time, about as often. So every seed takes another course. |
| `simulation/cores.rs` | A core wakes its waiters in their order, where that was random. So the gate's tests now replay from their seeds. |
| P77, E47 | **Weaker for those who ask more:** they are refused while a more modest user is refused or late on a full cluster, however few are ahead. |

`a_circuit_that_is_wanted_displaces…` bounds the circuits' bytes by 80 million in place of 64, since their share of the node went from 4/16 to 5/16.

## Where a circuit was slower than a scan

No second reader has seen these.

| Check | Change |
|---|---|
| `tests/circuits`: `scanned` | Stricter: it is the whole plan again. `expected` prunes only where that fails and the circuit does not fail alike. `failing_value_that_nothing_reads.slt` holds the service to raising such an error. |
| `a_level_is_made_only_for_its_order…` | New. The level must have as many terms as the finest, and need no sieve. |
| `statements_that_ask_one_scenario_at_once…` | Its further clients set `long_scan_terms = 5000`, as its first does. Otherwise its 60,000 terms would now be scanned, and nothing shared. No assertion has changed. |
| `work.rs` | Its helper is split again, and it has one more test. |

## The gate's fault tests, loosened and restored

**Three new tests were loosened after their results had been seen,** between 1f556f9f and 5524d91e, and that was not listed. [A second reader](second-reading-of-the-checks.md#from-1f21919c-to-72f20b34) found it.
Their first bounds and workloads are back, for seeds 0 to 5. All eighteen fail, and are expected to: [an open bug](bugs/waits_pass_their_bounds_when_holders_turn_slow.md) has the waits. No second reader has seen this section's changes.

| Test | First, and again | Loosened to | That form stays, at seed 0, as |
|---|---|---|---|
| `a_cluster_that_turns_ten_times_slower_soon…` | People within 4 s | 8 s, which seeds 2 and 3 miss too | `…answers_people_within_eight_seconds` |
| `nobody_waits_for_a_holder…` | 40 nodes for 20 s. All within 2 s, and 95% of the second half's programs within 250 ms. | 26 nodes for 15 s. No bound on a program's wait, and 80% of all within 1 s. | `a_holder_that_falls_far_behind_loses_its_shards…` |
| `after_the_loss_of_a_rack…` | 40 nodes. Under 5% of the people refused. People within 2 s, programs within 4 s, and half of those within 250 ms. New: the same waits for those who ask after 6 s, and 6 s for all. | 26 nodes. 7% refused. People within 6 s, and one in six over 2 s. No bound on a program's wait, and 75% within 1 s. | `…who_wait_under_six_seconds`, with the 5% again |

The reader's other repairs:

| Check | Change |
|---|---|
| `repair_keeps_to_its_share…` | Stricter: in the first round nine tenths of the capacity must be answered within 6 s. |
| `nodes_that_take_no_calls_step_aside…` | Stricter: each write is read back. The reads draw delays, so later rounds take another course. |
| `no_write_waits_for_a_node_behind_a_cut_link…` | It bounds a write at 150 ms without its client's pause, in place of 1 s with it. The writes take 79 to 104 ms. That is stricter unless the pause is over 850 ms, as two of the fifteen are. |
| `shards_are_handed_over_amid_the_random_faults` | New: in at least three of seeds 0 to 29, a shard must change hands while a node is away. It does in four, and in none without the pretended paces. Whether that is "about as often" as before is not known. |
| P77, E47 and the manual | They now say that programs have no least share. |
| `scripts/list-bugs`, earlier and not listed | **Weaker:** the README need link only the open bugs that lose data, answer wrongly or leak. |

Not made: several seeds for the other tests of `gates.rs` and `shedding.rs`, a test in which people gain by the refusal of programs, and `crash` among the classes that the README must link.
