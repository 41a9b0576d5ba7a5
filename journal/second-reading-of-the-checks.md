# A second reading of the changed checks

It covers [the checks that changed](changed-checks.md) up to 72f20b34, in the ranges that its sections name, and what was done about each verdict.

| Check | What changed | Verdict |
|---|---|---|
| **Loosened while 0.4 was built** | | A reader (a model) who wrote none of these read them at cd0d531d. It ran only what is said to have been run. |
| `provisioning.rs` | It had lost its "Factorised" case. | Restored, on a capture with two aggregations. |
| The exchange's tests | A mock, and a flood of 40 MiB | Restored: the real transport, and 400 MiB. A sender may still be only 20 MiB ahead. |
| `bugs/history.py`, restores | Two timed cuts for five, and `55000` counted as absent. | Restored. All five cuts follow the two crashes. After `55000` the shared tables, each story's name and two system views must be refused, and a falsified record tests that. |
| The same, its counters | The set-up's refresh could count twice. | Restored. Each process counts once, from the end of the set-up. |
| E25 | It excused ten seconds. | Its text stays, and it is now [an open bug](bugs/shuffle_takes_ten_seconds_to_notice_a_fault.md). The judge is unchanged. |
| `promises/planted/run` | Wide patterns, and no control | Restored in part. The control must reach a verdict without the complaint. The patterns are as wide, and episodes' lines still count. |
| `it/fuzz.rs` | It excused the last three ways by their place. | Restored for "Bracketed" and "the day of". No seed is known for "the hour of", which `level_cache` tests. "Did without" depends on a race. A new way is demanded unless a word of `is_rare` fits it. |
| `zone_drops_half_its_packets` | It never demanded a write. | Stricter than in 0.4, but not the promise's 30 s: it sleeps for 30 s, and then allows 30 more. `docs/promises.md` admits that minute, though [the bug](bugs/writes_stall_beside_a_lossy_zone.md) counts as mended. Since then it demands a write in the first 30 s too. |
| The portable unpacker; a folder of format 2 | Compared only up to 2^20; there was none. | Both are restored. |
| `whatif-bench refreshes` | Any two errors were equal. | Restored, but for two errors about data, where the order of the terms decides. |
| 25 unneeded errors | They became rows. | As loose as in 0.4, since the product does not raise them. The exception for that (E12) is gone, and open bugs stand for it. |
| Recoveries in place of resumptions; `shown_by_three_voters_after_a_restart` | An operator is needed. | As loose as in 0.4. They cannot be restored under [the rule of a cold start](cold-start.md), which is [an open bug](bugs/power_cut_without_one_voter_takes_an_operator.md). |
| The senders' bound; a pin's wait; E42 | They ask for less service. | As loose as in 0.4, as the product is. The last two have open bugs. `53000` from a healthy node still breaks P42. |
| `histories`; `crowding`; the fuzzer's trailing zeros | Wider refusals; a model that is told who is first; more orders of rows | Unchanged since 0.4. The first could be narrowed to texts that use the column. The further orders count only where they give our very digits. |
| **From b1025e53 to cd0d531d** | | No changed assertion lets a wrong answer or a lost write pass that failed in 0.4. |
| `promises/planted/lease-from-the-answer.patch` | Since f8ff9ea0 another line follows the one that it changes. | **Weaker: no planted bug can be run.** The patch does not apply, so the script ends before it builds. With its last line renewed, all the patches apply. Both were tried. It has been renewed, and `make lint` tries all patches. |
| `everything_returns_after_a_power_cut…` | With one wiped disk it needs no recovery, if four voters resume and log that they are six. | As strict for five voters, and on every answer. For six it follows the rule: one missing and two on images are no quorum. It counts lines of the log and not nodes, and takes the nodes' word for the six. No run is known to have taken that branch. |
| `shuffled_long_rows_do_not_spill.py` | 240 s for 25, and the answers are demanded. | Stricter. The old limit bounded nothing, since a timeout passed. It was run, and passed in 91 s. |
| `writes_crawl_beside_a_mild_loss.py` | A loss of 9% for 6%, and it shows below 85% of the control in place of half. | The bound is stricter on the product. A loss of 6% is no longer tried. It is not noise: three runs gave 69% to 80%, and three with the control on both sides 95% to 104%. |
| `guard_with_a_shared_condition` | The case with a shared division before its guards is gone (108ed8cd). | **Weaker than just before, and as in 0.4.** It was run: the `UPDATE` gets `22012`, and PostgreSQL changes a row. That stands only as the cost of a mended bug, and no open bug or script has it. The product has since been mended. |
| `allowed_scenario_sets_a_parameter` | A scenario that takes a parameter's value from a subquery is no longer asked (783537c5). | **Weaker than when it was written,** since admitting it [lifted the limit](bugs/failing_setting_lifts_a_parameters_limit.md). It was run, and gets `WI001` under `undeclared = 'refuse'` though `ALLOW` names it. No test holds its outcome. One does now. |
| `condition_outside_a_materialised_query` | Deleted with the fence that it tested (51c047e4) | **Weaker than it need be.** Its two errors are [an open bug](bugs/materialized_is_no_fence.md) again. Its five answers were run and are still right, but went too. They are back. |
| `random_reloads_are_followed` | Seeds 15 to 17 for 0 to 5 (09d41c6f) | **Weaker than when it was written:** 54 refreshes for 108. The old seeds were run, and pass. Both ranges run now. |
| `sources.rs`, random frames | `count(v)` for `count(*)`, and `v + rank()` for `rank()` | **Narrower than when it was written.** A capture that is refused for `EXCLUDE TIES` is passed over, by that message alone. Another test now has a bare count and a bare rank. |
| `copy_s3.rs`, a cancelled export and a deleted archive | `40003` for `COPY 1`, and for `58P01` once the record is written | Looser than when they were written, as the product is: [an export must be stoppable](bugs/export_to_a_silent_store_cannot_be_stopped.md), and no record is removed. Neither may claim that nothing happened. |
| `upkeep.rs`, a node that cannot refresh | One test became two. | It covers a little less. The error is demanded of a lone node, and no longer through another. |
| `overlaps.rs` | One outcome for a choice of three; a clone or a schedule may start again. | Stricter on outcomes. A second attempt is allowed beside writes of the capture's content. |
| `pools`' test of a pause | `scheduler/tests/shares.rs` took its place. | Another question, as the pause is gone. On a shared core it demands only pauses, and no share. |
| `delegates.rs`, a bystander | One aimed write for ten | The same assertion, on less load. |
| `governor`'s alarm | 1 MiB more than 1 GiB | As strict, but for an alarm that is a thousandth late. |
| `an_extreme_that_a_lake_has_lost…` | Delta's log drops the file, which was deleted from a folder. | As strict. It still demands an incremental refresh and the query's rows. |
| `shuffle.rs`, `time_zones.rs`, `workbench.py`'s export, `trees.rs` | More full disks, and a wait for all nodes; more nodes and questions; all rows; `unsure` | Stricter. |
| `describe.out`, `workbench.py`'s empty total, `http.rs`, `migration.rs`, `formats.rs` | PostgreSQL's type; a word; one more user; format 3 | As strict. |
| The lakes' tests | Iceberg is attached by a pattern. A notice must come once, and need not be the last. | As strict. |
| `simulation/quorum.rs`, the stand-in for S3 | More faults, which are off by default | As strict. |
| `questions.rs`, `random_questions.rs`, `drop_column_cascades`, the names in `history.py` | Each was loosened on the way. | Each is restored. |
| `view_over_a_replaced_capture` | Refusals became answers. | Stricter. A lost column must still be refused. |
| `try_exists` for `exists`; unit tests that moved or got other arguments | | As strict. The three that left their files are in others. |
| The other scripts of open bugs | Other seeds, loads or faults, and 0.5 s for 1 s beside a limping voter | As strict, or quicker to report their bugs. Five of 0.4's gave way to tests. |
| **The promises** | | |
| `promises/list.md` | E12, E18 and E48 are gone. E17, E29 and E52 are narrower, and P22 says more. | No promise is weaker, and no exception is new. P85 still cites E48, and P8 does not name 0.4. |
| `docs/promises.md` | It admits more wrong answers, and no longer says that no failing explanation is known. | No promise is weaker. Those are listed as broken, and not as excused. |
| P32, appends | A load from files now conflicts with a `TRUNCATE`, and a plain one with a `NEW_FILES` load of its file. | **The manual promises less than in 0.4,** [lest a file be taken twice](bugs/load_beside_a_truncate_takes_a_file_twice.md). The list does not say so. [A plain load commutes again](bugs/plain_load_conflicts_with_a_truncate.md). |
| P40, a view's columns | `DROP COLUMN … CASCADE` is taken. | It follows PostgreSQL. The list still says that no column can be dropped. |
| P38, erasure | "If a node misses two recoveries, purge again after the second." | **A new exception,** in `docs/recovery.md` alone. |
| P13, the same rows each time | Of `0` and `-0` a key or a `min` may show either, "and not always the same". | **A new exception** for a capture, in `docs/sql.md`. It is among the leads, and also among those that were no bugs. |
| P50, memory | `docs/limits.md` allows one allocation and the program's pages, where it allowed a quarter. | **The manual has lost its bound.** E30 and the check keep theirs. |
| P83, schedules | `refresh_error` shows an outage, overload or conflict only from the fourth in a row. | **The manual promises less than in 0.4.** |
| P31 and P48, a limping node | Its own clients' writes give way, and may get `40001`. | New in the manual, and within E27. |
| Limits | About 900 captures of a table; a thousand members in one `GRANT`; 300,000 rows of a `MERGE` for each GiB; computed texts | **New in the manual.** The last two are open bugs. The first is the price of always being able to revoke and drop. |

## Later changes

Testers (models) of the later fixes read the checks that those changed, up to b5908e72. They found the others as strict.

| Check | Verdict |
|---|---|
| `promises/lab/disk.py`, without `discard` | As strict. In ten power cuts with it and ten without, all 20 unsynced files were lost. |
| The fuzzer's judge of uncaptured tables, and the checks that were restored above | At least as strict. They were only read. |
| `crowding::a_query_without_a_timeout…`, `rights.rs`, `keeping.rs`, `machines.rs` | Each was weaker than its draft. [The list of changes](changed-checks.md) has what is left of that. |
| `load_dates.rs` | A little weaker: an ambiguous value of a sweep that nothing reads is no longer tried. |

## Up to 52307c00

A second reader (a model) who wrote none of these read them. It ran only what is said to have been run.

| Check | What changed | Verdict |
|---|---|---|
| `formats/other-columns.slt`, `formats/unrecorded-calls.slt` | Six demands for `55000` became answers (adcf24b0). Nothing under `formats/` has changed since b5908e72. | Stricter. Versions 0.2.3 and 0.4 were run on the same folders, and give those six answers. `without_by` must still be refused. |
| `a_node_that_takes_no_calls_stays_up…` | Three nodes must be up each second, of three and of four. It asked once, of one node of three. | Stricter. |
| `nodes_that_take_no_calls_step_aside…`, the simulated firewall | Two nodes may be behind different firewalls. | Stricter. The old cases stay, and mean the same. |
| `a_level_that_was_needless_beside_a_lost_one_is_made` | The second scenario after the loss must have the level, where any later one would do. | Stricter on the level, and no error is passed over. A scenario may wait two minutes for a shard, so it bounds no time. |
| `a_node_that_drains_takes_a_cancel…`, `load_inferred.rs`, `parameters.rs`, the lakes' markers, three golden files | More sockets and more cases | Stricter. No assertion is gone. |
| The patterns of `promises/planted/run` | Eight are narrower, and each bug has a control. | Stricter on the bug: each pattern matches a part of what the old one did. A little weaker on the control, which is searched for the same pattern. One that breaks P81 or P86 no longer leaves a bug unproved, so read the controls' verdicts. 0.4 had no control. |
| `lease-from-the-answer.patch`, the only patch changed since 0.4 | Its context | It plants the same bug. All 18 patches were tried, and apply. [The check can miss this one](bugs/check_misses_a_planted_lease.md). |
| The fuzzer's judge of `WHY NOT` | It pins the operators in a pin's subqueries, and in the `WITH` queries that those read. | It follows the manual, and now reports an explanation that relaxes such an operator. It goes by text, so it also pins an outer `a = 1` beside a pinned `a = 10`. There it would report a right explanation, and pass its absence. Seed 771400095 was run, and passes, but it now asks no question, so it shows nothing of the product. The next 150 seeds judged 1,660 answers, and found no difference. |

## From 4a2a38dc to bc79b7bd, and format 4

A second reader (a model) who wrote none of these read them, and ran nothing. It read the change to format 4 before that was merged. The weakest come first.

| Check | What changed | Verdict |
|---|---|---|
| `secrets.rs` | Nothing, but its capture lets a grantee update only by `ALL`, which now lets her change nothing. | **Weaker.** All its `UPDATE`s of `people` are now refused whatever they pick by, so a leak through an admitted one passes. Repair: add `UPDATE people SET fee, region` to the lines of `fees`. |
| `bench::Service` | `connect` and `wait_until_listening` give `cluster recover` when a log asks for it, for any number of nodes. | Right for four nodes or fewer. **Weaker for five or more:** a power cut that wrongly asks for an operator in those words is mended unseen, against P46. Repair: `attend` fails there, unless the test has allowed it. |
| `random_constraints.rs`, moved keys | No row moves to a key that another leaves. | Justified, as PostgreSQL's outcome depends on its pages. But **no test holds the manual's rule** that a key is checked when its statement ends. Repair: golden cases of `SET id = id + 1` and of a swap, in a write and in a scenario, also on a parent. |
| The same, after a change of type | Only codes are compared. | The reason holds, but **the excuse is too wide:** it lasts to the seed's end, and covers every table and message, so a wrong name passes. Repair: excuse only two messages of one code that name different constraints, both of which PostgreSQL lists, and keep the rest exact. |
| `simulation/keeping.rs`, two deleted tests | They went with the purge that freed files. | Right for the purge, and the two that stay are stricter. **A little weaker:** nothing now keeps more names for a silent voter than a heartbeat lists. Repair: keep that test without its purges. |
| `cold_starts.rs`, old images | A user for an inserted row (fcbe7bcb) | Justified, as all copies of a file may be on the images. **A little weaker than the script:** once the others return, any count passes. Repair: insert into a second table too, and demand both rows or an error. |
| `giving_a_side_up_loses_files…` | A purge on the cut side may give `WI004`. | It follows the rule, and the verdict is as before. **It allows what it should demand,** so a purge that claims success passes. Repair: demand `WI004` for `PURGE TABLE t`. |
| `rerun_shows_either_of_two_equal_values` | `equal_values.slt` took its place. | **A little narrower:** one node for three, and no key of `0` and `-0`. Repair: ask that key of a capture on three nodes. |
| `demo.rs` | It runs twice with `--data`. | Stricter on a restart. **The demo without `--data` is no longer run.** Repair: one more call. |
| `make test` | The Rust tests run on the incremental profile, but for campaigns of the fuzzer that have seed 16. | Stricter on overflows and assertions, and no limit or seed has changed. **The shipped build meets fewer tests:** only those campaigns, the promises and the scripts of bugs. Repair: run the Rust tests with `--release` before a release. |
| `health_counts_a_rotten_copy` | A period of 10 s | It follows the rule. It would also pass if sound copies expired, since it has no control. The store's and the simulation's new tests hold the period and the scrub. |
| `rights.rs` | Lines name what `ALL` gave, and harmless keys are refused too. | It follows the rule. Every query stays, and all refusals. `DELETE FROM calls` is now refused for two reasons, but `secrets.rs` holds a deletion to its `BY`. |
| `load_dates.rs`, four scripts of `DMY` | Stored casts are refused when they meet an ambiguous value, and no longer when they are made. | It follows the rule. Each text that was refused still is once it is read, but for a range in a sweep, which is now tried only where a part of it is cast. |
| `voters/histories.rs`, `resume.rs`; four scripts that restart all nodes | A cold start of a few voters takes an operator. | It follows the rule. The model is stricter: it excuses nothing, and says exactly when a power cut resumes. |
| `computed_twice.slt`, `subquery_tested_before_any_row.slt`, `unread_columns…`, `small_differences…` | Rows became PostgreSQL's errors; `0.00` for `0.0` | Stricter, and the spelling follows the rule. One scenario still demanded rows where PostgreSQL fails, until [that was mended](bugs/correlated_materialized_query_skips_an_error.md). |
| `twin.rs` | It takes the product's order of spellings. | As strict on the kernels. `equal_values.slt` holds that order itself. |
| Empty Parquet files, nanoseconds, a sweep's parameter, the zone at a start, `LIKE`, unenforced keys, the workbench's numbers | Other outcomes | Each follows its rule, and is as exact. The two deleted tests of unenforced keys have successors. |
| The other deleted scripts; a refusal's token; the format's number; moved helpers; the fuzzer's fallbacks | | As strict, or stricter. |
| `promises/list.md` | P49 gives no room while a voter is down. E44 has every cold start of four nodes or fewer. | Both promise less, by the rules. P38, E3, E8, E23 and E32 are stricter. |

Repaired since, as proposed: `secrets.rs`, `bench::Service`, both points of `random_constraints.rs`, and `demo.rs`.
Later so were `keeping.rs`, `cold_starts.rs`, `giving_a_side_up_loses_files…` and the equal values on three nodes. Most Rust tests still do not run the optimised program. [All these repairs have been read](#the-earlier-readers-repairs).

## From 59cdd347 to 09ef703e

By a model that wrote none of the changes. It read the differences, and ran none of these checks.

| Check | As strict? | Repair |
|---|---|---|
| `shedding.rs`: overload, slow machines, bursts, a node that is cut off | Yes. Rates, limits and seeds are the same, and a scan takes 25, 50 or 200 ms as before. The simulated core now preempts by turn, which `scheduler/tests/line.rs` holds the real one to. | |
| … `repair_keeps_to_its_share_beside_late_scans_but_goes_on` | **No.** A fault test's workload changed, from 8 to 48 MB. Repair must be six times quicker, which is stricter. But it may also take six times as much from the scans, and their outcomes are dropped, as they were. | Keep the waits of `traffic`, and demand nine tenths of the capacity in time. Make a scan's core pay for each chunk, or that shows nothing. |
| … `a_late_holder_keeps_the_work_that_no_other_can_do` | The assertion is the same, but what it guarded is deleted. It now shows only that unhedged work stays put. | Name it for that. |
| `simulation/client.rs`, `senders.rs`, `scheduler/tests/shares.rs`, `pools.rs`, `promises/lab/episodes.py` | Yes. Earlier seeds deal the same episodes. The gate's are dealt only from seed 2,000,000, which `make` never runs. | Run one such seed in CI. |
| `scheduler/tests/it.rs` | Two of three are. **Bulk work's first niceness** is demanded as exactly, but is a scan's plus 5, by design. | None. |
| P77, E47 | **The promise is weaker,** as the manual says: one with eight or fewer ahead may be refused, and a modest user has 1.6 times the patience where she had about seven. The entry names only the first. | Name the second. |
| `a_scenario_that_names_a_key_goes_to_its_shard_alone` | **No: deleted. P79 still promises it,** "asks only their shards", and E46 still describes the former evaluator. `pruning.rs` covers only a `SELECT` that names the key. | Restore the test as an open bug, or reword P79 and E46 and list the loss in the changelog. |
| `Star::ask` | **Not quite.** It waited for a circuit, and held that answer to the rerun. Now its first answer may be a scan too, if no circuit is built yet. Callers of `is_patched` and `comes_to_be_wired` do wait, and all others have gained the scan. | Ask once more under `level_cache = wait`. |
| `Star::is_patched`; `provisioning.rs` | Stricter: they bound the work. The word `skipped` is no longer demanded of a scan. | |
| `evaluator.rs` | **No,** in four places: a `WITH` query computed once (`work.rs` has a twin below SQL); a `DISTINCT` count spared when only a sum changes; no bound on the work in `an_extreme_and_a_sum_with_nulls…`; and two keys' rows may be 2 to 600 where they were 40 to 600. The tests of errors and of a missing circuit have true twins. | Bound `terms_read` in the second and third. |
| `a_patched_sum_shows_the_places…` | **No,** as listed: the answer is checked, and the work is not. | None, if a group may be added up again. |
| `fuzz.rs`, the fuzzer's `WAYS` | Yes, for the code that is left. Seeds are the same. | |
| `terms_that_cannot_fold_are_sorted…` | Stricter about the work. **No test demands a level that is made only for its order.** | Add one with `circuits = off`, or delete that way. |
| `a_circuit_that_is_wanted_displaces…` | For eviction, yes. **But its workload was changed because it failed:** a scenario that fitted a circuit no longer does, and the new one changes a row that the query drops. | Keep the former scenario too, with its answer held to the rerun, and record the memory as a regression. |
| `circuits_are_built_before_anyone_asks…` (not listed) | Yes. After a refresh it demands a followed circuit in place of a built one. | List it. |
| `tests/circuits`: `scanned` | **No,** as listed. Every case now compares with a pruned plan, so a fault of `prune` is on both sides, and the excuse for seed 14401 was only tried by hand. | Add that statement as a test in SQL. Prune only where the whole plan fails and the circuit does not. |
| … `plans.rs`, `work.rs`, `chosen_seeds_reach_every_rule` | Stricter than at 59cdd347. Former seeds give other cases, but 1,000 have about twice as many plain operators as the former 300. The ten uses are now pooled, so one rule is reached only 3 times in general plans. | |
| The `.slt` files, psycopg's test, `statements.rs`, `pg_catalog.rs` | Yes: refusals became answers. The two that count rows leave open only which of equal values shows. | |
| `exact/tests/it/functions.rs` | **Slightly less.** The excuse is for any function and any code of class 42, where a range's brackets need only `42601`. | Excuse only `42601`, for a range. |
| `session/tests/it/changes.rs` (not listed) | Yes for existing callers. The new `upserts.rs` takes `21000` and `23505` for each other. | List it. |
| `bugs/checks/full_hour.py`, `promises/lab/gates.py` (new, then changed; not listed) | The first waits for no missing copy and no late audit, in place of `under_replicated = 0`, which four nodes cannot reach. That leaves voters out on larger clusters too. The second is the same. | Use `whole` from five nodes on, and list it. |
| `operations.rs`, `nested.rs`, `workbench_off_loopback.py`, the fuzzer's `--nested` | Yes, or stricter. | |
| Five deleted scripts of `bugs/open` | Each has a test in its place. Those of the sort and of the percentile use other data than their scripts. | |

Repaired since: the excuse in `functions.rs`, and the deleted test of a named key, which is now an open bug. [Most of the others have been made too, but not all](#the-earlier-readers-repairs).

## Four later changes

A model that wrote none of them read these, and ran nothing.

| Check | As strict? | Repair |
|---|---|---|
| `a_store_that_was_not_mounted…` | The test was wrong: a late store's entries, captures and calls are migrated in separate commits. The first wait also swallowed one other error. | Made: it fails on any other error. |
| `Star::is_patched`, `read_for` | Yes. | |
| `a_select_reads_sharded_rows…` | **Slightly less.** | Made: hedges are off. |
| `holders_follow_a_refresh…` | **No.** One success among many refreshes passes, so a following that mostly fails would too. The hedge is only inferred. | Made: hedges are off. |

## `migration_from_0_4.rs` since 4a2a38dc

A model that wrote none of it read the differences.

| Change | As strict? |
|---|---|
| Five helpers are shared with the tests of 0.5, and `check_whole` ends in `check_is_built_on`. | Yes. Every assertion stays, in its order. |
| The folder of a killed migration must name the current format, where it had to name 3. | Yes. It would also pass if the number had not been raised, but the frozen folders of format 3 hold that. |
| A new test of captures that were bound otherwise | Stricter. |

## From 1f21919c to 72f20b34

By a model that wrote none of the changes. It read the differences, and ran nothing. The weakest come first, and the measured figures are [the authors'](lagging-holders.md#in-the-simulation).
No changed check lets wrong rows or a lost write pass. **Three new fault tests were loosened after they were written,** between 1f556f9f and 5524d91e, and the list of changes has none of them.

| Check | As strict? | Repair |
|---|---|---|
| `a_cluster_that_turns_ten_times_slower…` (not listed) | **No.** A person may wait 8 s, where it was 4. Seed 2 takes 8.6 s even so, and only seed 0 is run. The manual allows 1.6 s, or 6 s in a burst. No open bug has this case. | Restore `2 * IN_TIME`, and run seeds 0 to 5. Until the gate passes, keep that as an ignored test with an open bug, and the 8 s beside it. |
| `nobody_waits_for_a_holder…` (not listed) | **No,** in limits and in workload. In time is 1 s for 250 ms, and for 80% of all programs in place of 95% of the second half. No program's wait is bounded, where 2 s was. It has 26 nodes for 40, and 15 s for 20. **The former gate meets these bounds on waits,** so only the laggard's loss of its shards shows the mend. Seed 5 fails, at 2.04 s. | Restore 40 nodes, 20 s, 250 ms, the 95% and the programs' 2 s, over seeds 0 to 5. What then fails is an open bug. |
| `after_the_loss_of_a_rack…` (not listed) | **No.** A person may wait 6 s for 2, and one in six may be late where none could. 7% may be refused, for 5%. No program's wait is bounded, where 4 s was, and 75% within 1 s replaces half within 250 ms. It has 26 nodes too. The 6 s are the manual's for a burst, and [an open bug](bugs/scans_back_up_during_repair.md) has them. The rest are not: with whole requests declined, 6 to 7% were refused and 75% in time, just at the new bounds. | Restore the 5%, which the measured 1 to 3% meet. Allow 6 s only to those who ask in the first 6 s, and restore the other bounds for the rest. Keep the first form as that bug's test. |
| `simulation/cores.rs`, the order of waking | Right in itself: a seed must replay, and ranks still decide who runs. **But it mends nothing.** The slow cluster's test failed in one of four runs of seed 0, and the order that is now fixed happens to pass. Each run used to try another. | Run `gates.rs`, `laggards.rs` and `shedding.rs` over several seeds. The last has 0 written in. |
| `repair_keeps_to_its_share…` | Stricter, and the 8 MB are back. **But the nine tenths are not demanded in the first round,** which is the former test's own case. | Demand in that round that nine tenths of the capacity are answered within 6 s. |
| The simulation's pretended pace | **Not shown.** That shards are handed over amid faults "about as often" is held by nothing, so the random fault tests would pass with no such hand-over. | Count the changes of first holder that levelling makes, and demand some over the seeds. |
| P77, E47 | **The promise is weaker,** as listed, and follows the manual. Only the journal says that programs may then get no answer at all. After a rack's loss the rule gained people nothing, and had 10 to 12% of the programs refused for 7 to 8%. | Say in both that there is no least share. Add a test in which people gain by the rule, or drop it. |
| `scripts/list-bugs` (not listed) | **No, by design.** The README need link only open bugs that lose data, answer wrongly or leak. The open crash is not among those. The journal's list must still have all. | Add `crash` to `GRAVE`, and list the change. |
| The fuzzer's judge, seed 28044 | Wider, but sound: PostgreSQL itself must give our rows, names and types. A statement's error has no such excuse, and a test holds that an error beside a table with rows is still missed. That test's statistics changed once (fa88b646), so that PostgreSQL fails at all. | None. |
| The same, seed 29007 | Wider, but sound: only for a capture that groups and does not sort, and only for our very digits. Like the older excuses, it takes any spelling that PostgreSQL can give, where the manual names one. `equal_values.slt` holds that. | None. |
| `nodes_that_take_no_calls_step_aside…` | **Yes. The test was wrong,** as its client's own pause of up to 999 ms counted. Seed, faults and draws are the same. 150 ms is stricter unless the pause was over 850 ms. As before, a write that is refused at once passes. | Read the row back. `no_write_waits_for_a_node_behind_a_cut_link…` has the same flaw in its 1 s: subtract the pause there too. |
| `tests/circuits`: `scanned`, `expected` | Stricter, as was asked. The pruned plan counts only where the whole one fails and the circuit does not fail alike, and a golden file demands that error of the service. | |
| `statements_that_ask_one_scenario_at_once…` | Yes. All its clients now have one threshold. Without that nothing is shared, and its first assertion would be empty. | |
| `holders_follow_a_refresh…`, `a_select_reads_sharded_rows…` | Stricter: the first try counts, and three circuits must be exactly 240 terms behind. The failpoint also turns off the race against a silent node, which neither tests. | |
| `keeping.rs` | Yes: the deleted test without its purges, with the same seed and limits. | |
| `a_circuit_that_is_wanted_displaces…` | Yes. 80 million bytes are the same part of the new share as 64 were of the old. | |
| Short sums are scanned (not listed) | No assertion has changed, but a test with the default `long_scan_terms` may no longer meet a circuit. `Star`, the promise check's warm captures and 65% of the fuzzer's cases lower it. | |
| `docs/promises.md`, E52 (not listed) | No promise is weaker. Three admissions are gone: two are rules of the manual, and `WI004` covers a retired disk. A fourth, about a lake's metadata, is left to E52. | |
| `scale/hour`, `operators_hour.py` (not listed) | Stricter: a scenario of each kind is held to a rerun. A quote may have the same versions as before. | |
| `work.rs`, `kernels.rs`, `lakes.rs`, the dialect's files, `bench::Service`, `bugs/run`, `full_hour.py`'s counter, unit tests in three files | Yes: new cases, helpers and comments. | |

### The earlier readers' repairs

| State | Repairs |
|---|---|
| Made, and as strict as was asked | `secrets.rs`, `bench::Service`, the moved keys, `demo.rs`, `keeping.rs`, `cold_starts.rs`, `giving_a_side_up_loses_files…`, equal values on three nodes, `load_dates.rs`, the name of `a_late_holder_keeps…`, P77's entry, P79 and E46, `Star::ask`, `scanned`, a level for its order, `functions.rs`, the two tests without hedges, and three of the four places in `evaluator.rs`. The circuits built ahead and `upserts.rs` are listed. |
| Made in part | `repair_keeps_to_its_share…`, as above. After a change of type, `random_constraints.rs` takes any constraint's name, where it should take only one that PostgreSQL lists. `evaluator.rs` bounds the `DISTINCT` count at what it costs now, and the changelog has that loss. `a_circuit_that_is_wanted_displaces…` asks its former scenario, but no bug or line of the changelog has the memory that it needs. |
| **Not made** | No target runs the Rust tests with `--release`. Neither `make` nor CI deals the gate's episodes, from seed 2,000,000. `full_hour.py` still leaves the voters out after a loss on five nodes or more, and is not listed. |

### Three pieces of the product

None was found to give a wrong or partial answer.

| Code | Why not | Left |
|---|---|---|
| `capture/src/levels`: `gives_way` and `replaces_a_scan` in `Order` | All three places that make an order set both, and `wanted` keeps them. One can only give a level up. The other lets a whole level serve before its circuits, so that it is scanned. Neither is in a key. | |
| `dataflow/src/wired/room.rs` | It only chooses what is built and kept. A circuit is still found by its version, stage and shards, and a run without one is scanned. | |
| `cluster/src/gather/cover.rs` | `divide` splits a request into two parts that share no shard, and needs both. The holder checks its part again, and each division makes that smaller. Retained work is found by its exact shards, and the receipts must still cover each shard once. | No test demands that a request is divided, and the simulated scans have no rows. Add one that reads rows through a holder which lacks one of its shards. |
| … a hedge's error | It fails the gather, and gives no rows. | Once a laggard has lost its shards, **any** task's error of the hedge ends the request, though only a lost level is meant. So a second holder's `53200` can fail what the first would have answered. Pass on only a lost level. |

## The restored fault tests, in dc3253d4

A model that wrote none of the changes held them to the repairs above and to 1f556f9f, and ran none of these tests.
**The first bounds and workloads are all back,** for seeds 0 to 5. All eighteen tests are expected to fail, so they record [the bug](bugs/waits_pass_their_bounds_when_holders_turn_slow.md) and mend nothing.

| Check | As strict as was asked? | Repair |
|---|---|---|
| `test_seeds!`, `hold` | Yes, and stricter than an ignored test. Another panic, a further miss or a bound that is newly kept fails the test. | |
| `a_cluster_that_turns_ten_times_slower…` | Yes: 4 s, with the 8 s beside it. At seeds 1 to 5 a wait may grow without limit, unnoticed. | Add a second bound of 9 s, which all six keep. |
| `nobody_waits_for_a_holder…` | Yes in its bounds. **But each name covers both rounds,** so a miss in one hides a new miss in the other: of the prompt programs at seeds 0, 2 and 3, and of the people at 1, 4 and 5. A missed bound has no ceiling on 40 nodes. | Name the bounds by round. Add ceilings of 3 s and 80%, which all six keep. |
| `after_the_loss_of_a_rack…` | Yes. It has the first form, the bounds after 6 s, and a ceiling of 6 s for all. The wider test has the 5% again. | |
| `repair_keeps_to_its_share…` | Yes: nine tenths within 6 s in the first round. The other rounds are as they were. | |
| `nodes_that_take_no_calls_step_aside…` | Yes: a refused write now fails it. | |
| `no_write_waits_for_a_node_behind_a_cut_link…` | Yes for the time: the old bound counted the client's own pause, and the new one is that of its sibling. **A write that is refused at once still passes,** since the two reads need only agree. | Demand that the read has `writes` rows. |
| `shards_are_handed_over_amid_the_random_faults` | Yes: it demands some, in three of 30 seeds where four have one. It counts any exchange of the first two holders. Only the authors' run without the paces ties those to levelling. | None. |

Still not made, as [the list of changes](changed-checks.md#the-gates-fault-tests-loosened-and-restored) says: several seeds for the rest of `gates.rs` and for `shedding.rs`, a test in which people gain by the refusal of programs, and `crash` in `GRAVE`.

## From 9719a4f3 to the first fixes of 0.7

Each reader is a model that tested those fixes, and wrote none of them.

| Check | Verdict | Since |
|---|---|---|
| `load_inferred.rs` | Stricter, but one assertion could not fail: it compared an error with `"text"` | Replaced |
| `shapes.slt` with `migration_from_0_5.rs`; `scripts/list-bugs` | As strict; stricter | |
| `golden.rs` | A mistyped `GOLDEN` ran nothing, and passed | It fails |
| The scripts that moved to `bugs/mended/clusters` | Unchanged, but **CI is weaker without them** | [`make long`](faults-on-32-cores.md) |
| The tests that took the place of `unread_returning…` and of the sums of floats on three nodes | Weaker | Two scripts are back |
| The two scripts about `MERGE` in lots | Narrower as one test | |
| `returning_shows_a_value…`, and the test of several partners | Stricter | |
| `retyped_column_keeps_its_checks_meaning.slt`, now a comparison with PostgreSQL | As strict, but for one step from `char(3)` to `char(5)` | |
| The tests of seals, in the place of 13 scripts | Broader, but **none asks as a grantee** | |
| The tests of the cold start and of `sides.py`; the golden scripts of `varchar` and `char`, run on PostgreSQL | As strict or stricter | |
| The tests in the place of the scripts about four voters, ranges beside NULLs, an ambiguous literal and an overload that gains a default | Weaker | One script of each is back, as is one with a grantee under `PURGE` |
| The full join's recorded plan | As strict: only its columns' numbers moved | |
| Seed 95 of `assortment.rs`, as an expected failure | Weaker: it ended before its history was checked | The wait is judged last |
| The misses of `laggards.rs` | Weaker in seven bounds, and stricter in five. It is an open bug, and no equal replacement | |
| The fuzzer's slices in `make long` | Unchanged, but **CI loses 1,666 of 2,069 cases,** and every one on a cluster | |
| `PARTNERS_IN_TWO_ORDERS` in `relaxed_sql.rs` | As strict, but its form with a comma is gone | |
| The oracle of `WHY NOT` | Stricter on `no_source`, but it skips cases with over four last resorts, and does not count them | |
| The case in `writes.rs` for a key's other table | It lacks the paused writer of its script, and was not seen to fail | |

## The work on speed, and the next fixes

A tester (a model) read these, and ran none.

| Change | Verdict | Since then |
|---|---|---|
| Two more captures may be in doubt in `migration_from_0_5.rs` | Mostly as strict: their answers are checked only after `ACCEPT` | |
| A cross join in `dialect/runs.sql` gained a filter, since PostgreSQL's order had changed under load | Slightly weaker | The line is back. The oracle no longer analyses tables by itself |
| The circuits' `follow.rs` | Stricter, though an empty backlog is no longer checked directly | |
| Two tests of uploads in `workbench.py`; the backup's `taken_at` | As strict | |
| The misses of `laggards.rs` | Stricter | |

`own_keys::` is new, and exempts a capture's first refresh from its count of bytes. That was added after it had failed, since such a refresh makes the capture again.
