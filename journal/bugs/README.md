# Every known bug

Each has a page: how it showed, its cause, its fix and its test. 1400 are mended, 110 are open, and 9 no program can mend. Each page says who found it, where that was recorded.
[Leads](../leads.md) are not proved yet. `scripts/list-bugs` makes this list from the pages.

## Open

| Bug | Class |
|---|---|
| [`to_jsonb(x)` over `t x (p, q)` has the keys `p` and `q`, where PostgreSQL's has the table's own](alias_list_renames_the_keys_of_a_tables_whole_row.md) | wrong |
| [A correlated EXISTS gives rows where PostgreSQL divides by zero in its aggregate](correlated_exists_skips_the_errors_of_its_aggregates.md) | wrong |
| [current_schema() names a schema without USAGE, which the search path now passes over](current_schema_names_a_schema_that_the_path_passes_over.md) | wrong |
| [avg of floats that are all -0 is -0, where PostgreSQL gives 0](mean_of_negative_zeros_keeps_their_sign.md) | wrong |
| [A recursion gives rows where PostgreSQL divides by zero in a materialised WITH query of its step's correlated subquery](recursions_step_skips_the_errors_of_a_correlated_subquery.md) | wrong |
| [relaxed_sql lacks its row if a recursion has a sorted or listed seed, and a LIMIT cuts through the partners of one row](relaxed_sql_leaves_the_partners_of_a_sorted_seed_tied.md) | wrong |
| [After the upgrade from 0.5, a capture over nanoseconds in a lake's folder names keeps January's last instant in February](upgrade_trusts_a_capture_of_a_folders_nanoseconds.md) | wrong |
| [An analyst's UPDATE of a column that no constraint has gets no reply, for as long as others insert rows into another table that refers to hers](analysts_update_of_a_parent_never_ends_beside_inserts_into_its_child.md) | crash |
| [An Iceberg table whose metadata keeps many old schemas takes a node far past --memory-mib](iceberg_metadata_with_many_schemas_passes_the_memory_limit.md) | crash |
| [`jsonb ?\|` keeps a core busy for minutes after its statement has timed out](jsonb_key_test_cannot_be_cancelled.md) | crash |
| [jsonb_array_elements(doc -> 'lines') of one document of 200 kB runs a node of 1 GiB out of memory](list_in_a_document_is_copied_for_each_member.md) | crash |
| [An ordinary user's load into a table with a primary key never commits, while single rows are inserted through other nodes](load_under_a_primary_key_never_commits_beside_inserts.md) | crash |
| [An Iceberg manifest of 150 kB takes a node of 512 MiB past 1,600: 100,000 small records have a field whose name is 50 kB](long_field_name_in_a_manifest_takes_a_node_past_its_memory.md) | crash |
| [A sound Parquet file of 4 kB, with 2,000 texts of 400 kB among a million empty ones, gets 53200 and takes a node of 256 MiB to 791](long_texts_in_parquet_still_take_a_node_past_its_memory.md) | crash |
| [Seven of 999 machines vanished under overload, perhaps out of memory](machines_vanish_under_overload.md) | crash |
| [`#>>` into a `json` that is within both limits (8 MB, 999 levels) keeps its core long after its timeout](path_into_deep_json_cannot_be_stopped.md) | crash |
| [Eight refreshes of one capture, which takes about three seconds, go over a minute without a reply on an idle node](refreshes_of_one_capture_restart_each_other_for_a_minute.md) | crash |
| [An ordinary user's UPDATE of a column that is in no key never ends, while another table that refers to this one gets inserts](update_of_a_parent_never_commits_while_its_child_is_fed.md) | crash |
| [Asked why no line spends over 1,000, WHY NOT gives no reply for over a minute](why_not_about_a_sum_goes_minutes_without_a_reply.md) | crash |
| [Under ALL, a grantee reads any one salary by deleting or filtering rows, if the key is count(id), a count with FILTER or a row's number. count(*) is refused](grantee_picks_a_hidden_row_by_a_count_of_a_column.md) | security |
| [Values that version 0.2 quoted in a failure stay in the voters' files after `PURGE`](old_failure_texts_stay_in_the_voters_files.md) | security |
| [Over TLS, every cancel by libpq 17 or later ends in an error for the client, though the statement is stopped](cancel_over_tls_is_reported_as_failed.md) | faults |
| [On 26 nodes, a large query that is stopped just as it is sent out keeps holders busy for twelve more seconds](cancelled_query_runs_on_for_twelve_seconds_behind_relays.md) | faults |
| [`whatif cluster down --data COPY` stops the cluster that runs in the folder from which the copy was taken](cluster_down_on_a_copy_stops_the_original.md) | faults |
| [Under overload a query can go for many minutes without a reply](crowded_query_goes_a_minute_without_a_reply.md) | faults |
| [Every write waits for four or more nodes behind one firewall](every_write_waits_for_four_nodes_behind_one_firewall.md) | faults |
| [After one analyst's long scenario has ended, the idle cluster refuses nearly all of another user's dashboard: "would wait 0.0 s for others"](finished_long_scenario_has_an_idle_cluster_refuse.md) | faults |
| [If all nodes get other addresses at once, their folders can neither start nor be recovered](folders_do_not_start_at_new_addresses.md) | faults |
| [A proxy that gives 502 for half a minute, while the store restarts, fails a BACKUP within seconds](half_a_minute_of_502_fails_a_backup.md) | faults |
| [After a `cluster up` that was cut short in its recovery, no later one starts the cluster](interrupted_cluster_up_never_comes_up_again.md) | faults |
| [On starved cores, writes can wait 30 s for a lossy zone to step aside](lossy_zone_steps_aside_late.md) | faults |
| [After the recovery that a small cluster needs, its node without a vote refuses clients for 30 s, and then warns falsely that "its voter is not back"](node_without_a_vote_serves_half_a_minute_after_a_recovery.md) | faults |
| [While one analyst's long scenario runs, all of another user's scenarios of a millisecond are refused as "overloaded", for as long as it runs](one_long_scenario_has_cheap_ones_refused.md) | faults |
| [S3's own passing errors, 400 RequestTimeout and 409 OperationAborted, end an export or a backup at the first or second try](passing_errors_of_s3_are_not_tried_again.md) | faults |
| [After several failed attempts, or among over 48 nodes, a shuffle can take ten seconds to notice a fault](patient_shuffle_takes_ten_seconds_to_notice_a_fault.md) | faults |
| [On an idle cluster, a query of 5 ms waits for all its `queue_timeout` while one long statement with the same words runs](quick_statement_waits_for_a_long_one_of_its_shape.md) | faults |
| [At four times the capacity of 26 nodes, some quotes get no reply within a minute](quotes_go_unanswered_in_the_overloaded_hour.md) | faults |
| [Among 26 nodes, a read took 2.03 s beside a node that keeps crashing and one whose writes stall](read_passes_two_seconds_beside_a_crash_loop_and_a_stalled_disk.md) | faults |
| [Reads are refused while something else keeps every disk full, the ballast's room too](reads_stop_while_every_disk_stays_full.md) | faults |
| [On crowded cores, a refresh can go a minute without a reply while zones are lost](refreshes_go_a_minute_without_a_reply_while_zones_are_lost.md) | faults |
| [A node that was retired while it was dead boots with the others after a power cut](retired_node_is_made_a_voter_at_a_cold_start.md) | faults |
| [After two losses under load, some scans are refused or wait over ten seconds](scans_back_up_during_repair.md) | faults |
| [A scenario of a second waits out its whole queue_timeout, here 20 s, because another user runs a long one that differs only in a number](scenario_waits_for_a_long_one_of_its_shape.md) | faults |
| [A declared scenario that a CHECK or a key has to judge waits 4.5 s for one silent node, and 9 s for two](scenario_with_a_constraint_waits_for_a_silent_node.md) | faults |
| [Three clients that each send one short plain query after another keep a capture of a few seconds from ever ending](short_queries_starve_a_capture_for_ever.md) | faults |
| [Sixty nodes that share 32 cores with their clients do not pass the promise check](sixty_starved_nodes_fail_the_check.md) | faults |
| [While one program floods a node with a join that takes 60 ms to plan, another user's everyday scenario waits 10 s and more, the administrator cannot sign in, and the program's own statement_timeout fires many seconds late](statements_that_are_dear_to_plan_keep_everyone_out.md) | faults |
| [With one of five nodes down, a sweep that takes under a second goes over a minute without a reply](sweep_goes_point_by_point_after_a_nodes_loss.md) | faults |
| [A timeout of 187 ms came after 7.3 s, at a commit while two of seven nodes were down](timeout_comes_late_at_a_commit_while_two_nodes_are_down.md) | faults |
| [Voters that hold no room ahead all exit, if their disks fill just as a file of their logs ends](voters_without_room_ahead_outgrow_a_log_file.md) | faults |
| [People and programs wait too long when holders turn slow or a rack is lost](waits_pass_their_bounds_when_holders_turn_slow.md) | faults |
| [Writes are slow beside a node that loses only a few packets, or has a slow link](writes_crawl_beside_a_mild_loss.md) | faults |
| [Writes once took 42 s to resume after a zone's loss](writes_resume_late_after_a_zones_loss.md) | faults |
| [Under many times the capacity, a large cluster's writes starve, and it is slow to recover](writes_starve_under_heavy_overload.md) | faults |
| [ADBC, and so polars' write_database, cannot create a table from a frame that has a list: 42601](adbc_cannot_write_a_frame_with_a_list.md) | refused |
| [`jsonb_array_elements(invoice -> 'lines')` over one invoice of 385 kB gets 53200 on a node of 1 GiB](argument_of_unnest_is_computed_for_each_element.md) | refused |
| [A query for one root of a graph that has a cycle elsewhere no longer ends, even where PostgreSQL never starts the recursion](check_of_a_recursion_runs_for_ever_though_nothing_asks.md) | refused |
| [`LEFT JOIN LATERAL unnest(tags) ON true` over one array of 12,000 integers gets 53200 on a node of 1 GiB, and so does `ARRAY(SELECT … FROM unnest(tags))` over two of 20,000](each_element_carries_its_whole_array.md) | refused |
| [A folder's column is refused once its widest file has gone](expired_file_changes_a_folder_columns_type.md) | refused |
| [One day's file in which every list is empty makes a whole external table unreadable, and its capture cannot be refreshed](file_of_empty_lists_stops_a_folder.md) | refused |
| [A Parquet folder's column of bytes is not left out, but taken for text](folders_column_of_bytes_is_taken_for_text.md) | refused |
| [A scenario's subquery is refused a dropped column behind a `*`. It took the outer row's, and deleted every row](former_name_in_a_subquery_goes_to_the_outer_row.md) | refused |
| [Under overload the gate refuses a quote for one customer, which reads 23 terms in a millisecond](gate_refuses_a_quote_for_one_customer.md) | refused |
| [A grantee is refused a declared statement on a table that the query does not read](grantee_is_refused_a_declared_statement_on_an_unread_table.md) | refused |
| [A `HAVING` on a computed key fails on a row that a subquery in `WHERE` drops](having_on_a_numeric_key_fails_on_rows_that_where_drops.md) | refused |
| [An Iceberg table of format 3 cannot be read while it keeps any snapshot from its days in format 1: 22P04, as if its metadata were damaged](iceberg_upgraded_from_format_1_to_3_is_unreadable.md) | refused |
| [An idle cluster refuses most of a dashboard's 30 quick queries with 53000, "retry after 40000 ms", long after one slow query with the same words has ended](idle_cluster_refuses_quick_statements_after_a_long_one_of_their_shape.md) | refused |
| [`INFER` refuses `22:00-05:00` for a `timestamptz`](infer_refuses_a_time_that_may_be_a_slot.md) | refused |
| [A lone `COPY … FROM 'file'` that comes by the extended protocol, as JDBC sends everything, is not tried again after a conflict](lone_copy_by_the_extended_protocol_is_not_retried.md) | refused |
| [Fifteen calls of a STRICT function `x + 1` inside one another get 54001, as do eight of a CASE that reads its parameter five times](nested_calls_multiply_their_arguments.md) | refused |
| [The primary key that Django, Rails or SQLAlchemy declares is called a syntax error, or a type that does not exist](orm_keys_are_called_mistakes.md) | refused |
| [A pipeline's first statement is described at one snapshot, and run at another](pipeline_is_described_at_another_snapshot.md) | refused |
| [PURGE fails with 53400, however often it is sent, once deleted rows lie in over 4,000 partitions of a shard](purge_fails_for_a_customer_in_over_4000_partitions.md) | refused |
| [A few subqueries still fail on a row that PostgreSQL never computes them for](rare_subqueries_fail_on_unneeded_rows.md) | refused |
| [A transaction cannot commit after a `REVOKE` on a table to which it writes nothing any more](revocation_fails_a_commit_for_a_write_that_was_rolled_back.md) | refused |
| [While another user floods three nodes, a third of the scenarios about four listed customers get 53000](scenario_about_four_customers_is_shed.md) | refused |
| [After p.fee is renamed to price, a scenario that is written wholly in today's names gets 42702 if another relation has a column `fee`](scenario_in_todays_names_is_refused_for_a_former_one.md) | refused |
| [A few rare requests have another outcome than in PostgreSQL](small_differences_from_postgresql.md) | refused |
| [On twelve nodes, `ORDER BY note LIMIT 50000`, an answer of 1.6 MB, gets 53200 while nothing else runs](sort_under_a_limit_fails_on_a_dozen_nodes.md) | refused |
| [A statement that only a later subquery's capture needs fails on today's rows](statement_for_a_subquerys_capture_fails_on_todays_rows.md) | refused |
| [Once a captured table is dropped, a scenario's subquery over a column that no class reads gets `WI001`](subquery_over_a_dropped_table_is_refused.md) | refused |
| [A sweep is refused though its input moves an attribution two questions down](sweep_over_a_nested_attribution_is_taken_for_unused.md) | refused |
| [`INFER` takes two long names for one](two_long_names_are_taken_for_one.md) | refused |
| [Of two overlapping `PURGE`s of different tables that one capture reads, one gets `WI004`, on a healthy node](two_purges_of_one_captures_tables_fail_each_other.md) | refused |
| [The upgrade from 0.4 refuses some sound views over `what_if()`](upgrade_refuses_a_call_whose_statements_keep_their_meaning.md) | refused |
| [The upgrade from 0.2 refuses some scenarios that are younger than their table's last dropped column](upgrade_refuses_a_scenario_younger_than_the_dropped_column.md) | refused |
| [The upgrade from 0.6 stops the schedule of a capture over a view of to_jsonb(t), if a column of t was renamed before the capture was made](upgrade_stops_the_schedule_of_a_capture_of_a_views_whole_row.md) | refused |
| [Where over 16 operators can affect a row, `WHY NOT` may stop early or give `53400`](why_not_gives_up_past_sixteen_operators.md) | refused |
| [WHY NOT gets 0A000 for any capture that has a json column and a LIMIT or DISTINCT ON, such as the top ten with json_agg of their lines](why_not_refuses_a_json_column_under_a_limit.md) | refused |
| [WHY NOT gets 53400 about any missing row of a tree whose root is its own parent, also where one plain filter is to blame](why_not_runs_a_recursion_without_its_end.md) | refused |
| [A capture of a price waterfall, in which each step looks its rule up by the amount so far, takes about 3.5 times as long with each step](capture_of_chained_lookups_takes_exponential_time.md) | slow |
| [A target list with a dozen filters costs over ten times its query to capture with WHY NOT and one price](capture_with_why_not_costs_many_queries.md) | slow |
| [Some captures cost over ten times their query, and some scenarios are slower than their rerun](costs_pass_their_bounds.md) | slow |
| [A join off the key that takes 18 s on 24 machines did not end in 150 s on 999](join_off_the_key_is_slow_on_a_thousand_nodes.md) | slow |
| [A join on a unique key and a sum takes four to ten times as long as it did](join_on_a_unique_key_and_a_sum_is_five_times_slower.md) | slow |
| [Long linear sums take about half as long again as in 0.2.3](long_linear_scans_are_slower.md) | slow |
| [A MERGE of two clauses whose source is one sum of five million different floats takes many times as long as the same sum twice in plain queries](merge_of_one_sum_of_floats_is_far_slower.md) | slow |
| [The migration binds each view with a question twice for every schema](migration_binds_every_view_twice_for_each_schema.md) | slow |
| [Ten rows of a keyed join to a view that unnests a list now sort the whole join, if there is an OFFSET (even 0), a further join, or the join is FULL](page_of_a_join_to_a_list_sorts_the_whole_join.md) | slow |
| [A declared scenario of 10% more traffic takes seconds: over ten times as long as really inserting the rows and running the query](scenario_that_adds_many_rows_is_slower_than_doing_it.md) | slow |
| [A scenario that names one key asks every shard](scenario_that_names_a_key_asks_every_shard.md) | slow |
| [`trace()` of a chain of joins takes exponential time](trace_of_a_chain_of_joins_takes_exponential_time.md) | slow |
| [`unnest` of one array of 1.2 million members takes over five times as long as that of 120 with 10,000 each](unnest_takes_quadratic_time.md) | slow |
| [A join whose result comes in waves pays for its copied side in each](waves_repeat_a_joins_copied_side.md) | slow |
| [On twelve nodes, Larkspur's scenarios are slower than in 0.2.3, above all just after capturing](working_day_is_slower_after_a_capture.md) | slow |
| [Writes wait a second or two when a voter limps](writes_wait_for_a_limping_voter.md) | slow |
| [A write waits 12 to 19 s when voters are paused](writes_wait_for_successors_of_paused_voters.md) | slow |
| [The promise check can miss a lease that counts from a delegate's answer](check_misses_a_planted_lease.md) | checks |
| [A test of a power cut once waited in vain for the cluster to ask for a recovery](test_of_a_power_cut_once_waited_in_vain.md) | checks |
| [The fuzzer's seed 16 has timed out three times under load, and a test of the migration once](tests_have_timed_out_under_load.md) | checks |

## Inherent

| Bug | Class |
|---|---|
| [Three old images among five voters can start an old catalog](three_old_images_among_five_voters.md) | lost |
| [A fault of memory can reach an answer](fault_of_memory_can_reach_an_answer.md) | wrong |
| [`whatif.health` counts a rotten copy until something reads it](health_counts_a_rotten_copy.md) | wrong |
| [An Iceberg folder shows old rows after its catalog has moved the metadata without a sign](iceberg_is_stale_after_a_move_that_leaves_no_sign.md) | wrong |
| [Five nodes with two down refuse writes](five_nodes_with_two_down_refuse_writes.md) | faults |
| [A scenario that takes seconds waits more than 2 s longer when nodes are lost](long_scenario_redoes_a_lost_nodes_share.md) | faults |
| [After a power cut that two of five machines do not survive, a name that was being committed cannot be read](name_unreadable_after_power_cut.md) | faults |
| [After a power cut that one voter does not survive, the cluster waits for an operator](power_cut_without_one_voter_takes_an_operator.md) | faults |
| [A scenario on a capture that is being changed waits over 2 s if the catalog needs two elections](scenario_waits_out_the_catalogs_elections.md) | faults |

## Mended: lost data

| Bug | What the fix costs |
|---|---|
| [An UPDATE stored wrong values if only a subquery's aggregate read one of its columns](aggregate_in_a_change_hides_columns.md) |  |
| [One `ALTER TABLE` that changes two types stores wrong values](alter_using_reads_altered_columns.md) | As in PostgreSQL, a statement cannot retype or drop a column that it adds. |
| [A backup whose archive is deleted while it runs reports success](backup_succeeds_though_its_archive_was_deleted.md) | A second listing of each shard's folder. |
| [A backup of 520 users who are each in 14 groups can never be restored](backup_with_many_memberships_cannot_be_restored.md) | None. The backups were sound, and restore now. |
| [A `COPY … TO` that fails with 57014 has replaced its file](cancelled_export_replaces_the_file.md) | After 40003 the client must look at the file. |
| [A capture was committed though the table files that it needs had only two copies](capture_committed_on_two_copies.md) | Every commit asks twice for all the files that its new manifests list. After the loss of a node, a write to a table waits until that table has its three copies again, and one to a table with a file that is lost for good is refused. |
| [A capture was acknowledged with two good copies of a file that it pins](capture_counts_an_unread_copy.md) |  |
| [`DROP COLUMN … CASCADE` drops a view whose question only has the column's word](cascade_drops_a_view_whose_question_only_has_the_columns_word.md) | A view whose question has the column's word gets `42703` until it is made again. |
| [DROP FUNCTION dbl(text) CASCADE drops a view that calls only dbl(integer)](cascade_drops_what_calls_another_overload.md) | A view with a sweep whose question calls one of several overloads has to be dropped by name, or with them all. |
| [`whatif cluster up --nodes 1` on its old folder founds a second, empty cluster if its node's disk was emptied, though its roll names the cluster's other nodes](cluster_up_founds_a_second_cluster_on_an_emptied_node.md) | To begin anew with one or two nodes, remove the whole folder or send `init`. |
| [A small compressed file was skipped as a header](compressed_file_is_taken_for_a_header.md) |  |
| [Backups that are started with the original's seeds join it, and its rows go when they are thrown away](copies_with_the_originals_seeds_take_its_rows.md) | A move takes a flag, and a lease's wait. |
| [`COPY` of a folder left out data files without a word](copy_skips_files_in_silence.md) | A folder with such files gets a notice. |
| [`COPY … TO` replaced a file without a word](copy_to_replaces_a_file.md) |  |
| [A node that failed at every start kept its shards, on two copies](crash_loop_keeps_its_shards.md) | After the controller is killed and restarted, the role is vacant for about 4 s. |
| [A node that reached only the catalog kept its shards and was given more, whose copies it could never fetch](cut_off_node_is_given_shards.md) | A partition that spares the catalog and lasts about a minute now moves the shards of its smaller side, and their votes if other nodes are free, as any other partition does. |
| [A catalog that had lost a name, and the same writes of two stamps, was believed](damage_to_two_stamps_passes_for_version_0_2.md) | An optional field in each heartbeat, and a key during an upgrade. A node that finds the stamps so also reads all heartbeats. |
| [After a `DELETE` of three rows, an `integer` column with large even steps cannot be read](delete_leaves_an_integer_column_unreadable.md) | A scan that reads an `integer` or `date` column whose values span over 2³¹ decodes all rows of the row groups that it does not pass over. Other scans are as before. |
| [`whatif demo` made its tables again on the same `--data`](demo_makes_its_tables_again.md) | A tour that is stopped after its load is not taken up again. |
| [The `COMMIT` of a user who was demoted gives no error and saves nothing](demotion_rolls_back_in_silence.md) |  |
| [If the archive's disk fails to stat the latest backup, `RESTORE` succeeds with the one before](disk_error_hides_the_latest_backup_from_restore.md) |  |
| [A load was acknowledged with all its copies on nodes that were exiting](drained_nodes_still_take_copies.md) |  |
| [DROP COLUMN … CASCADE drops a view that never names the column, if it also calls a function whose body is the string 'SELECT * FROM plans'](drop_column_cascade_drops_a_view_that_does_not_read_the_column.md) |  |
| [DROP FUNCTION staging.billing.fee(integer) drops billing.fee, though there is no `staging`](drop_function_with_a_name_of_three_parts_drops_another.md) |  |
| [A transaction that rebuilds a table throws away writes that were acknowledged meanwhile](drop_table_loses_concurrent_writes.md) | A block that drops or renames a table cannot commit while others keep writing to it. |
| [In the editor, `BEGIN`, `DELETE` and `ROLLBACK` all succeeded, and the rows were gone](editor_forgets_its_session_between_runs.md) | In the editor, `SET` has to be `SET LOCAL`, and a run has to drop its temporary tables. |
| [Nodes that found their keys missing from etcd deleted every file](etcd_without_our_keys_deletes_every_file.md) | A new key, `clusters/<id>`. One more condition and read in each transaction, and two more transactions at a node's start. |
| [COPY … TO says `COPY 400000`, though S3 has answered that it could not put the file together](export_is_acknowledged_though_s3_has_refused_it.md) |  |
| [A `BACKUP` or `RESTORE` that fails has committed the earlier statements of its message](failed_backup_or_restore_commits_the_rest_of_its_message.md) | A message that writes and then backs up needs a `COMMIT` between the two. |
| [The copies on a failed or full disk were never made again while its node ran](failed_disk_is_never_repaired.md) | One small synced write every 2 s on each node of a cluster. The map and heartbeats have new optional fields. |
| [A `COPY … TO` of over 10 MiB fails with 58000, and has replaced its file](failed_export_in_parts_has_replaced_its_file.md) | It goes by the words of `object_store`'s message, which that test holds. |
| [A `BACKUP` that finds its archive deleted removes a later backup's record](failing_backup_deletes_anothers_record.md) | After that error `SHOW BACKUPS` may list a backup whose files are gone, and the next must be taken. |
| [A node on a disk from the cluster's early days brings back the old catalog beside the living one](first_node_resumes_alone_from_an_old_disk.md) | After all nodes have stopped, the cluster serves about 5 s later. |
| [One flipped bit in a lone node's catalog made it forget a table and delete its files](flipped_bit_in_lone_catalog_deletes_table.md) | A start reads the whole file. |
| [One node on another cluster's folder keeps the others from ever starting their catalog](foreign_folder_stops_the_catalog_for_good.md) | Memberships have new fields, which 0.2 ignores. |
| [After the catalog had forgotten, a node with an older view deleted the files of new writes](forgotten_view_collects_new_writes.md) | A node that has not reached the catalog for 19 s collects nothing until it does. |
| [A cluster that has shrunk to four nodes starts unaided from old images of its disks](four_nodes_left_of_five_start_an_old_catalog.md) | Four voters take `whatif cluster recover` after a cold start, or after two of them have restarted together. |
| [An analyst could fill etcd's quota, and the cluster never answered again](full_etcd_quota_kills_cluster.md) | One more entry a second in the voters' log. |
| [`recover --give-up` loses a table from before the split, if the side that is given up had truncated it](give_up_loses_a_table_that_the_other_side_reloaded.md) | After a recovery, dropping older data makes no room until the lost nodes are back or retired. |
| [Giving a side up can leave unreadable what that side has freed, to erase rows or to make room](given_up_side_frees_files_to_erase_or_make_room.md) | Beside a dead voter, an operator must retire it before a purge succeeds, or a drop of older data makes room. |
| [Giving a side up can leave a table from before the cut unreadable](giving_a_side_up_loses_files_that_it_had_replaced.md) | Until a dead voter is back or retired, what is dropped or replaced of the data from before keeps its space, and is repaired like the rest. |
| [With three catalogs, `--give-up` gave up both others](giving_one_side_up_voids_a_third.md) |  |
| [After a cluster grows past 24 nodes, files that no name lists are never repaired, and an open transaction loses them](growth_past_a_group_strands_unnamed_files.md) | A file that is in use and truly lost is searched for in each pass of repair. Searches share their sweeps. |
| [Two losses while a voter retires or restarts destroy the catalog](healthy_voter_removed_before_its_successor_votes.md) | For a moment there are six voters. We now write three records of etcd's log format, which we only read before. A restart no longer gives a voter a fresh database. |
| [If the first `cluster up --nodes 1` is interrupted just after its `init`, the node serves on, and a later `up` on its emptied disk founds a second cluster](interrupted_first_up_founds_a_second_cluster_later.md) | A first `up` of one or two nodes that is stopped before its `init` needs that command by hand. |
| [What a silent voter's log names is deleted, if that log lagged behind its node](lagging_voters_log_names_deleted_files.md) | Each voter's node reads from its etcd once a heartbeat, and at most ten times a second. Beside a voter that lags, older data keeps its space, and `PURGE` gives `WI004` after 5 s. |
| [A swap that outlived the failure of its write named files that had been collected](late_swap_names_collected_files.md) | While fewer than four voters are in touch, the files of dead nodes' writes and the versions that were replaced just before keep their room. Each pass of repair and each round of the controller that would free them then takes a second longer. |
| [Files that were lost for good stopped the repair of every later file in their shard](lost_files_stop_their_shards_repair.md) |  |
| [A catalog that had lost one stamp beside its names passed as whole, and every node deleted every file](lost_stamp_turns_the_ledger_off.md) |  |
| [A lost zone whose machines return empty before its network does founds a second cluster](lost_zone_founds_a_second_cluster.md) | One command, once, for a first start with a seed missing, or with one `--zone` on all founders. |
| [A catalog that was founded again in an empty etcd got the old cluster's id, and the nodes deleted their files](new_catalog_takes_the_old_clusters_id.md) |  |
| [Nodes restarted under another spelling of their addresses deleted the last copies of files](node_takes_itself_for_another_holder.md) | A header of some 60 bytes on each request. Nodes of 0.2 neither send nor check it. |
| [Nodes that were off build on a restored etcd, and the others then accept the loss of what they acknowledged](node_that_saw_less_builds_on_an_old_catalog.md) | One more key in each proposal, and about 64 more in each read of the state. While a member is down, one more for each start of a node that writes. |
| [Voters on old disks erase an acknowledged load, though running nodes know of it](old_disks_erase_writes_that_running_nodes_know.md) | Each look for the margin asks a voter twice, not once. Every node syncs a small file after a commit, in the background and at most ten times a second. |
| [An etcd or a `catalog.redb` that was restored from an old backup took the nodes back with it, and they deleted later files](old_etcd_snapshot_takes_nodes_back.md) | Alone or with `--etcd`, two more syncs for each commit. Each node syncs a small file after changes, in the background and before it collects. A restored catalog needs `whatif cluster recover`. |
| [The backup of a node without a vote still joined the original, if an older version had last run it](older_copy_without_a_vote_joins_the_original.md) | At its first start on this version, a node without a vote waits if no seed answers and every voter that it knows has been replaced. The new voters once found it by calling. Its log says to add a living node to `--seeds`. |
| [One file that could not be removed, or a deleted quarantine, stopped a node's repair for good](one_bad_file_stops_a_nodes_repair.md) |  |
| [A cluster that was stopped node by node lost everything with one zone](one_zone_gets_every_vote.md) | While one zone alone is up, it has four voters of five. Retiring the other zones' nodes ends that. |
| [The only seed, emptied while all other nodes are off, answers from an empty cluster and acknowledges writes that are then gone](only_seed_founds_anew_while_all_are_off.md) | One command, once, for a cluster of one or two founders. |
| [A Parquet file whose total is 0 gave no rows](parquet_without_a_total_loads_no_rows.md) |  |
| [One passing error of the disk while a lone node starts makes it replace its catalog with an empty one](passing_error_at_start_replaces_a_lone_nodes_catalog.md) | A start fails on such an error, and must be tried again. A node whose log stays unreadable must be stopped before a recovery. |
| [A prepared `INSERT` that returned its parameter was committed, and got `0A000` at every run](prepared_insert_that_returns_its_parameter_is_committed_and_fails.md) |  |
| [The present voters throw the true catalog away for one that three former voters have resumed](present_voters_yield_to_three_former_ones.md) | One write to etcd for each election. Up to two logs that were set aside stay in a node's folder. |
| [After a `PURGE`, no files were kept for a silent voter](purge_before_a_cut_lets_the_other_sides_files_go.md) |  |
| [Giving a side up left a table unreadable, if that side had purged another](purge_on_a_given_up_side_frees_other_tables_files.md) | Beside a dead voter, a purge no longer frees the space of other tables' older versions. |
| [A clone that once had a schedule loses its answers to the next `PURGE`](purge_refreshes_a_clone_that_was_once_scheduled.md) | A stored field. A scheduled clone stays `unpurged` until it is refreshed. |
| [A passing read error made a node delete intact files](read_error_deletes_good_files.md) | Quarantine is no longer bounded for files that nothing has replaced. |
| [`cluster recover` gives up a side unasked, if it meets only a node that joined that side later](recover_gives_up_a_side_that_it_met_by_a_new_node.md) | An operator may be asked twice about the same changes. |
| [`cluster recover` gives up a side unasked, if that was recovered again since its last write](recover_gives_up_a_side_that_was_recovered_twice.md) |  |
| [`whatif cluster recover` through a minority that is merely cut off takes back what the living majority acknowledged](recover_through_a_cut_off_minority_wins.md) | One node that returns with changes which a recovery has overlooked stops the cluster, until it is stopped or the command is run again. Each transaction has one more condition. A new flag, and a message that earlier versions refuse: upgrade every node before a recovery. |
| [A recovered minority deletes the files of a commit that the majority goes on to make](recovered_minority_deletes_a_commit_in_flight.md) | After a recovery without some voter, what its open writes had staged keeps three copies until every node is back or retired. If there were any, so do the versions that were still being read. |
| [A recovery destroys all that follows a damaged record in the log that it goes on from](recovery_cuts_off_a_damaged_log.md) |  |
| [A recovery from a log with a damaged record leaves the voters with different databases](recovery_from_a_cut_log_splits_the_voters.md) | If the log was shorter than 10,000 entries, that voter takes snapshots more often until it next starts. |
| [A recovery goes on from a voter with a damaged database, and gives up the sound one](recovery_goes_on_from_a_damaged_database.md) | One more read of the catalog in a recovery. After such damage the command must be run twice. |
| [`CREATE OR REPLACE CAPTURE` undoes the `ALTER CAPTURE`s that were acknowledged while it ran](replace_undoes_a_schedule_and_an_owner.md) | Each attempt to commit looks up the owner and its rights. |
| [A transaction commits without a statement that sets what its snapshot had](replaced_view_is_left_out_of_its_commit.md) | Such a block gets `40001`. |
| [`CREATE OR REPLACE CAPTURE` undoes a `REFRESH` that was acknowledged while it ran](replacement_undoes_an_acknowledged_refresh.md) | A replacement that five such refreshes overtake gets `40001`. A schedule waits for it. |
| [Backups that were tried out at other addresses joined the original, and took its rows with them](restore_drill_takes_the_originals_rows.md) | One small file. A node that moves, and whose seeds are all new, needs a living node among them. It once found its cluster without. |
| [A restore takes an empty cluster's backup for the latest](restore_takes_another_clusters_backup.md) | A restore without a number reads the record of every backup. |
| [A retired node joined again when its machine next booted, and took data with it](retired_node_rejoins_at_its_next_boot.md) | Two small files in the folder. A folder that was retired under 0.2 has neither. |
| [Retirements that were sent together left fewer than three nodes, and shards without holders](retiring_at_once_wrecks_the_map.md) | One more key in the catalog. |
| [A retiring node whose reads failed for a time left with the only copies](retiring_node_leaves_with_files_that_it_could_not_read.md) | A node cannot retire while it has an unreadable or damaged file that no other node has, until that table is dropped. |
| [Retiring nodes that paused were struck off, and exited with the only copies](retiring_nodes_struck_off_before_handing_over.md) | A dead node stays listed until repair is done, and so for as long as any file is lost for good, or any holder runs 0.2. Heartbeats have a new optional field. |
| [A catalog that had lost a name, and one write of the ledger's stamp, was believed](rolled_back_stamp_passes_for_version_0_2.md) | One more empty key in each change of the state, and an optional field in the ledger. While nodes of version 0.2.1 write, the controller rewrites the ledger up to once a second. |
| [A file that has rotted in an archive spoils a later backup](rotten_archive_file_spoils_a_later_backup.md) | Each backup reads all that it shares with earlier ones, as `VERIFY` did. On S3 that is a request for each file. |
| [The rows after a line `\.` were dropped](rows_after_an_end_marker_are_dropped.md) |  |
| [Rows without columns were reported as stored, and were not](rows_without_columns_are_dropped.md) | None. Version 0.2 already refused to drop a table's last column. |
| [A DELETE of a few rows emptied the table, since `live.orders.id` was read as `staging.orders.id`](schema_of_a_column_is_ignored.md) | A wrong schema, or one before an alias, is now `42P01` as in PostgreSQL. For what 0.2 stored, see `stored_text_of_0_2_is_refused`. |
| [A wiped seed that founds a cluster during a blackout keeps the true one from starting](seed_founds_while_its_cluster_is_off.md) |  |
| [A log that was set aside with acknowledged changes is deleted when the next is set aside](set_aside_log_is_replaced_by_the_next.md) | Each keeps its room until an operator deletes it. |
| [`SET LOCAL` ends at a `REFRESH CAPTURE`, so a later `DELETE` of the message empties another table](set_local_ends_in_the_midst_of_a_message.md) |  |
| [`SKIP` passed over a whole file whose lines end in CR](skip_passes_over_a_whole_file_of_cr_lines.md) |  |
| [A node that has found the catalog damaged goes on deleting by its last view](stale_view_of_a_damaged_catalog_deletes_a_new_writes_files.md) | After one damaged answer, a node reads the state once more, and doubts the proposals that it finds, as it does after a gap. |
| [A start deleted whatever was in `DATA/scratch`](start_empties_the_scratch_folder.md) |  |
| [A search path that was given at connection kept its capitals](startup_search_path_keeps_its_case.md) | Whoever relied on `SET search_path = 'a, b'`, or on capitals without quotes at connection, has to write what PostgreSQL wants. |
| [A store that turned up in another folder was emptied, and two nodes could share one](store_is_judged_by_another_catalog.md) | One more small file, `store/cluster-id`. On a file system that cannot lock a folder, the store stays unlocked. |
| [Another cluster's voter was counted as the fourth that has a write](strangers_voter_makes_a_margin.md) |  |
| [One stray heartbeat of an earlier version excused damage for good](stray_heartbeat_keeps_the_catalog_mixed.md) |  |
| [Under the systemd unit, a backup in `/var/tmp` would vanish with the service](systemd_unit_loses_backups.md) | The service can write wherever its user may, but for `/usr`, `/boot`, `/etc` and homes. |
| [The files of a temporary table were not repaired unless the map changed](temporary_files_are_repaired_only_when_the_map_changes.md) | While a write is open, each node that has its files asks their holders about them at every pass. |
| [After a pause of its node, a session's temporary tables lose their rows, and so do later ones](temporary_tables_lost_after_pause.md) | Such a session must connect again. |
| [Three lost voters lose the whole cluster, with every file intact](three_lost_voters_lose_the_cluster.md) | A new command, and new messages that a node of 0.2 refuses. Every node must have been upgraded before a recovery. |
| [Three voters of five on old images of their disks start an old catalog, and answer without an acknowledged load](three_old_images_start_an_old_catalog.md) | One command after each cold start of four nodes or fewer, and after a restart of two of three voters at once. |
| [A transaction that stays open across `cluster recover --give-up` erases rows of the side that was kept](transaction_from_a_given_up_catalog_erases_later_rows.md) | Open transactions get `40001` after any recovery, also one that has lost nothing. |
| [A transaction that stays open across a restore undoes it, and erases later rows](transaction_from_before_a_restore_overwrites_it.md) |  |
| [Two old disks and a laggard forget a load while the two voters that have it are away](two_old_disks_and_two_away.md) | Three voters that have restarted wait for a fourth, or for the operator. |
| [Two recoveries that begin in one second pass for one](two_recoveries_share_an_epoch.md) |  |
| [After a recovery that did not finish, the next went on from the same log, though a better one answered](unfinished_recovery_makes_its_log_look_best.md) | An optional field in `voter/memory`. |
| [The steps of the upgrade to 0.5, taken as written, give clones the rows of today](upgrade_steps_in_their_order_destroy_clones.md) |  |
| [A statement on users does not commit what came before it in its message](user_statement_loses_earlier_writes_of_its_message.md) |  |
| [CREATE OR REPLACE FUNCTION f(varchar) replaces f(text), and DROP FUNCTION IF EXISTS f(varchar) drops it](varchar_overload_replaces_the_text_one.md) | With both overloads, an argument that is not known to be either gets `42725`: a column of an old table, or of arrays. A `text` function of 0.6 can still be replaced or dropped by a statement on `varchar`, until it is made again. |
| [One flipped bit in one voter's database made a table vanish, and its files were deleted](voter_bit_flip_reaches_answers.md) | New keys, and 16 bytes after each record, which 0.2 ignores. A commit reads the whole state where it read the names, and each such read hashes all names. |
| [A voter whose disk is full is struck from the catalog with no successor](voter_dropped_for_a_full_disk.md) | Reports have new fields, which 0.2 ignores. |
| [What a silent voter's log names is deleted, if it was written after the voter's node fell silent](voter_outlives_its_hung_node_and_names_deleted_files.md) | One read a second for each silent voter that still has a seat. |
| [A voter whose etcd cannot start for a while is removed with no successor](voter_that_cannot_start_loses_its_seat.md) | A voter's node runs `etcd --version` once at its start. |
| [A voter that its full disk has stopped, or that logs unseen, may name deleted files](voters_log_that_nobody_can_ask_names_deleted_files.md) | `--give-up` asks for each file of the side to keep, and a node that has restarted reads those first. It also refuses for a table that was lost before the sides parted, or whose nodes are off, until `--even-if-unreadable`. |
| [A seed that comes back with an empty disk founds a second cluster beside the living one](wiped_seed_founds_a_second_cluster.md) | A new cluster starts 6 s later, unless `whatif cluster up` has just made it. |
| [A write was acknowledged with the copy of a node that had died during its commit](write_acknowledged_after_its_holder_died.md) | See `capture_committed_on_two_copies`. |
| [A recovery overlooked a write that was acknowledged just after an election](write_after_an_election_has_no_mark.md) | A write just after an election waits for the leader's next round: 1.1 s in place of 0.2 s in that case. |
| [A prepared write with RETURNING is committed, and then reported failed. asyncpg and JDBC send it again unasked, so it is applied twice](write_with_returning_is_committed_and_called_failed.md) | A lone write holds its rows both as values and as bytes while it commits. |

## Mended: wrong answers

| Bug | What the fix costs |
|---|---|
| [Rows vanished in some runs of a query over a float sum or over groups of a plain numeric](a_subquery_computed_twice_disagrees.md) | Only in what is computed twice: the terms of one float sum are sorted, and have to fit in one node's memory, and `min`, `max` and group keys of plain numerics, floats and intervals go through text. `Function::Spelled` is a new variant, so a node of 0.2 refuses such plans. |
| [A query with the word `version` or `current_user` in it is computed in floats, or loses its error](a_word_sends_a_query_to_another_engine.md) | Such constructs get `0A000` beside the catalog's relations. No document offered them. |
| [`COMPARE` on an accepted capture had its sides in two editions of a time zone](accepted_capture_compares_two_editions.md) | That statement is refused until the capture is refreshed. |
| [An accepted capture's terms met the new rules in the `SELECT`, or in a question's axis](accepted_capture_meets_new_rules_in_a_select_or_an_axis.md) | Such a `SELECT` gets `WI001` if the tables are gone. One that takes its zones from rows is not caught, nor one around a question in `FROM`, nor a join to a capture that has the new rules. |
| [An accepted capture's old terms met new time-zone rules in a scenario's statement, and in a write](accepted_capture_meets_new_rules_in_a_statement_or_a_write.md) | They get `WI001` until the capture is refreshed. |
| [An accepted capture's old terms met new time-zone rules in another part of a statement](accepted_capture_meets_new_rules_in_another_part.md) | Such statements are rerun or refused until the capture is refreshed. |
| [An accepted capture took a bound parameter that was read by the new rules](accepted_capture_takes_a_parameter_of_another_edition.md) |  |
| [An accepted capture answers a scenario that reads a changed time zone with a figure that neither edition gives](accepted_capture_takes_a_scenario_of_another_edition.md) | Such a scenario is rerun, or gets `WI001`. Only the capture's own zones are known to be unchanged, so any other counts. An accepted capture's sweeps go point by point, and it may do without cached levels. |
| [An accepted capture's scenario took rows of a capture that goes by the new rules](accepted_capture_takes_rows_of_a_rerun_capture.md) |  |
| [A subquery's column that was added since the capture reads the outer table's](added_column_in_a_subquery_reads_the_outer_one.md) |  |
| [The difference of two times on `pg_catalog` had no days](age_on_pg_catalog_has_no_days.md) |  |
| [array_agg over a sorted subquery takes the order of another aggregate in the same SELECT that has a DISTINCT or an ORDER BY](aggregate_takes_its_neighbours_order.md) | None. Each already had a window of its own. |
| [The alias `"stored SQL"` escaped the check of day-first dates](alias_escapes_the_check_of_day_first_dates.md) |  |
| [A typed scenario's whole row still has a column's former name, if that word is an alias or another relation's column](alias_gives_a_typed_whole_row_a_columns_former_name.md) | A whole row has today's key also for a column that the statement calls by its former name, and lacks a dropped column. |
| [After `DROP COLUMN`, a join's list of aliases went by the captured places](aliases_of_a_join_have_the_captured_places.md) |  |
| [`ALLOW (SCENARIO name)` froze a default of `now()`](allow_scenario_freezes_a_parameters_default.md) |  |
| [With ov(date) and ov(float8), ov('20260101') is taken for a float](ambiguous_call_is_answered.md) | A typed call that 0.6 answered by a guess gets `42725`. What 0.6 stored keeps its choice, and a capture with such a call is `stale`. |
| [An analyst's `SEEK` over a question went by whole numbers](analysts_seek_over_a_question_goes_by_whole_numbers.md) |  |
| [An unrelated capture's version reached a statement's question](another_captures_version_reaches_a_question.md) |  |
| [A link opens another capture if the tab had another user](answer_after_signing_out_costs_the_next_user_her_link.md) |  |
| [`answer('…')` in `what_if()` read today's rows beside its twin in `FROM`](answer_call_in_what_if_reads_todays_table.md) |  |
| [`answer(CAST(… AS text))` in `what_if()` reads today's rows beside its twin in `FROM`](answer_call_with_a_cast_in_what_if_reads_todays_table.md) |  |
| [A question in `FROM` brought the session's scenario, though it read no capture](answer_takes_the_sessions_scenario_without_a_capture.md) | Under `SET scenario`, a question's names are looked up once more. |
| [Any error of types is blamed on a lost column that the view never read](any_type_error_is_blamed_on_a_column_that_the_view_never_read.md) |  |
| [An array on `pg_catalog` was spelt in Arrow's way](array_on_pg_catalog_is_misspelt.md) |  |
| [A parameter that is declared `text[]` is compared as one text](array_parameter_is_taken_for_a_text.md) | `SELECT $1` and `concat($1)` of an array gave its text as it was sent, and are refused now. Cast it to text. |
| [The declared type of an array parameter is thrown away, so `= ANY($1)` finds the wrong rows](array_parameter_loses_its_type.md) | A capture made with such a parameter has a variant that version 0.2 does not read. |
| [Audit lines that were read come again after a clean restart](audit_lines_that_were_read_come_again.md) |  |
| [An axis and a statement's question still read today's rows in two shapes](axis_and_question_still_read_todays_table.md) | `42P09` also comes if a statement's subquery reads a capture with another version of that table. |
| [An axis read today's rows if the capture was asked by `why_not()` or `trace()`](axis_beside_why_not_or_trace_reads_todays_table.md) |  |
| [A sweep's axis missed a column that was added since the capture](axis_misses_a_column_added_since_the_capture.md) | It goes by words, so another table's column of that name is refused too. |
| [A backup has rows that were sent seconds after its `taken_at`](backup_has_rows_from_after_its_taken_at.md) | At times one more read of the catalog. |
| [A `BACKUP` that fails with an error other than 40003 exists all the same](backup_that_failed_is_listed.md) |  |
| [With a view in the statement, the baseline over HTTP is the scenario itself](baseline_is_the_scenario.md) | The baseline's audit line has the bare query as its text. |
| [The baseline over HTTP is of a later snapshot, so others' writes show as the scenario's effect](baseline_reads_another_snapshot.md) |  |
| [A parameter in binary form had its first type in all statements of a scenario](binary_parameter_takes_one_type_for_a_whole_scenario.md) |  |
| [A link that led nowhere showed another capture's figures](broken_link_shows_another_capture.md) |  |
| [A byte order mark stayed in the first key](byte_order_mark_stays_in_the_first_key.md) |  |
| [A `what_if()` in a statement took the input of a sweep further in](call_in_a_statement_takes_an_inner_sweeps_input.md) |  |
| [A write to a temporary table that was cancelled or timed out had taken effect](cancelled_temporary_write_takes_effect.md) | A cancel that comes so late waits for that call to the catalog, and the statement succeeds. |
| [A capture was not `stale` after its view was replaced](capture_is_not_stale_after_its_view_is_replaced.md) | Listing a capture over views parses its definition. One is also stale once its view is dropped or renamed, and one of 0.4 once a table beneath it is renamed. |
| [A capture that reads a `timestamptz` out of JSON does not notice new rules for the zone that the JSON names](capture_of_json_to_record_misses_new_time_zone_rules.md) | Such a capture of an earlier version is in doubt. |
| [A scenario that breaks a foreign key gets figures, if the SELECT also reads a capture that is older than the key. 0.6 too](capture_older_than_a_foreign_key_takes_its_check_away.md) | A key that both know may be checked twice, if there is another that only one knows. |
| [A scenario gives rows where its rerun fails in the key of an inner sort](capture_skips_the_key_of_an_inner_sort.md) | Terms for the key's divisor. An older capture gets the check at its next refresh. |
| [A capture with a `*` and no view was listed as stale after a new column](capture_without_a_view_stays_stale_after_a_new_column.md) |  |
| [In a session with a time zone, as JDBC's always has, a capture that was just made is nine hours old, or lies in the future](captured_at_is_hours_off_in_a_time_zone.md) | Their texts end in an offset, and drivers give a time with a zone. |
| [In a session that is not in UTC, a capture or a backup of a moment ago is hours old, or in the future](captured_at_is_off_by_the_sessions_time_zone.md) |  |
| [A capture that version 0.2 made with wrong terms gave wrong answers until it was refreshed](captures_of_0_2_keep_wrong_terms.md) | One more binding for each capture on each node. A capture in doubt is as slow as its query until it is refreshed, and is refused if its tables are gone, under `undeclared = 'refuse'`, if its columns would now have other types, and by `SHOW POLYNOMIAL`. The doubt may be needless: the new plan may give the same rows, and most floats were printed rightly. Of 33 common shapes of query that 0.2 captured, one was in doubt, with `lag` and `lead` over two windows. A float that is cast to text has to stay in doubt, since only its value tells whether 0.2 printed it rightly. Other casts to text are trusted, and so is TPC-H Q15 as `whatif-bench tpch` captures it. For an `IN` behind a guard see `unguarded_capture_of_0_2_is_refused`. Rows that 0.2 read wrongly (`footer_cache_confuses_files`, `resumed_read_doubles_rows`) leave no mark, and a text that no longer binds keeps its stored plan. |
| [A key of grouping sets and its cast were one key](cast_makes_no_key_of_its_own.md) | `s::text` beside `s` is also refused where `s` is not known to be a `text`, as in an older table or a capture. |
| [A change with a cast from or to text in its `WHERE` failed where PostgreSQL succeeds, or the reverse](cast_through_text_is_tested_too_early.md) |  |
| [`pg_has_role()` and `information_schema` misstate roles and privileges](catalog_misstates_roles_and_privileges.md) |  |
| [A column on `pg_catalog` was named `count:1`](catalog_name_gets_a_suffix.md) |  |
| [An UPDATE or DELETE failed on a row of another table that none of its own rows asked for](change_fails_on_a_row_that_nothing_asks_for.md) | A change that truly fails in that way runs twice. One with `EXISTS` or `IN` may now succeed where PostgreSQL's plan, a semi join, meets the row that nothing asks for. |
| [A real `UPDATE` or `DELETE` missed an error that PostgreSQL raises](change_skips_a_conjunct_that_fails.md) | Conjuncts that are dearer than one that can fail skip no files. |
| [Trailing spaces counted when a `varchar` was compared with a `character`](character_compares_with_trailing_spaces.md) | Those refusals, also for an older `text` column, whose answer was right; `ALTER COLUMN … TYPE` records the type. A parameter of type `character[]` is refused. Such a comparison with a `varchar` skips no files. An older capture that has such a comparison is now bound to another plan, and so is rerun until it is refreshed. The format has a new optional field, `is_varchar`, and two new variants, `Function::Unpadded` and `Argument::Character`, which an older node refuses where they occur. |
| [After ALTER TABLE, a CHECK admits rows that PostgreSQL's refuses: one of the whole row misses a new column, and a retyped one loses its casts](check_is_not_kept_as_postgresql_keeps_it.md) | The constraint is listed with those casts from then on. |
| [A circuit misses rows of an `EXISTS` whose key is cast](circuit_misses_rows_of_an_existence_test.md) |  |
| [A scenario that makes a join's condition divide by zero gets a figure from a circuit](circuit_misses_the_error_of_a_changed_rule.md) | One more pass over the rows that share keys with a changed partner, if a condition can fail. |
| [A circuit repeats the pairs of a search](circuit_repeats_the_pairs_of_a_search.md) | Such a scenario stores its pairs once. |
| [A class on a table that the query does not read froze that table](class_on_a_table_that_the_query_does_not_read_freezes_it.md) | A capture that already has such a line keeps it until `CREATE OR REPLACE CAPTURE`. |
| [ORDER BY and LIMIT after a query in parentheses applied to its result](clauses_after_a_parenthesis.md) | A clause that comes twice is now `42601`, as in PostgreSQL. |
| [A client that asks for a time zone when it connects gets the dates of UTC](clients_time_zone_is_dropped.md) | None in UTC. In another zone a conversion is computed a row at a time, and rules out no file. |
| [`CREATE OR REPLACE CAPTURE c CLONE c` undoes an `ALTER … ALLOW` that overlaps it](clone_of_itself_undoes_an_allow.md) |  |
| [A named scenario gave the baseline after a swap of columns in a reloaded table](column_swap_after_a_reload_gives_the_baseline.md) | 16 bytes or so in a scenario's entry for each such table. [A view's own statements](views_question_misses_a_reload.md) have a check of their own. |
| [A default that converts between dates and instants is computed once, in the zone of its maker](columns_default_converts_in_its_makers_zone.md) | Such a default is parsed once for each statement, and once for each row that says `DEFAULT` beside a subquery. |
| [A timestamptz column with DEFAULT date '2026-02-01' stores the midnight of the table's maker, 11 hours from PostgreSQL's](columns_default_is_converted_in_its_makers_zone.md) | Such a default is parsed once for each statement, and once for each row that says `DEFAULT` beside a subquery. |
| [`COMMIT AND CHAIN` is not understood](commit_and_chain_is_not_understood.md) |  |
| [A capture that was acknowledged was also listed as interrupted](committed_capture_is_also_listed_as_interrupted.md) | After a slow beginning, one later write on each node takes one more transaction. |
| [`COMPARE` of a `DISTINCT` said that every row vanished](compare_of_distinct_says_that_every_row_vanished.md) |  |
| [COMPARE took a float column for part of the key](compare_takes_floats_for_keys.md) |  |
| [`COMPARE SELECT DISTINCT total … LIMIT 1` took the total for a key](compare_takes_the_one_sum_under_a_limit_for_a_key.md) |  |
| [A view's computed column is listed with a precision and scale that nobody declared](computed_column_is_listed_with_a_made_up_scale.md) |  |
| [`CREATE TABLE AS` gave a plain `numeric` for a `CASE` whose condition is a constant](constant_case_loses_the_declared_scale.md) |  |
| [Under ROLLUP, an expression over a key that is a constant date differed in the totals](constant_date_in_a_rollup.md) |  |
| [A total showed NULL for a constant expression that contains a key](constant_key_of_a_rollup_hides_its_uses.md) |  |
| [`CREATE TABLE AS` lost the limits of arrays](copied_table_loses_the_limits_of_its_arrays.md) |  |
| [Deleted rows left a remainder in a corrected sum over two windows](correction_over_two_windows_leaves_a_remainder.md) | Further sort keys for each window after the first. |
| [Some errors in rows that no answer needs still went unraised](correlated_materialized_query_skips_an_error.md) | A one-time test that can fail is computed twice. An older capture with a member that can fail in a list falls into doubt at the upgrade. |
| [A correlated subquery failed on rows that match no outer row](correlated_subquery_fails_on_other_keys.md) | The second try reads the outer rows once more. An `EXISTS` may now answer where PostgreSQL's plan, a semi join, fails. |
| [count_changes gave a notice twice, once for two statements, or not at all](count_changes_repeats_or_omits_notices.md) | With `count_changes` on, a sweep is never in one plan. |
| [A crash leaves `REVOKE role FROM a, b, …` half done for good](crash_leaves_a_revoke_half_done.md) | A statement can name only as many members as one commit takes, which is about a thousand. It gets `54000` beyond that. |
| [CREATE TABLE AS lost a column's declared scale, so later writes were not rounded](create_table_as_guesses_the_scale.md) | A capture has a new field, `declared`, which is safe to lose. Columns of a capture of 0.2 count as plain numerics until it is refreshed. |
| [A header in another order swapped two columns](csv_header_in_another_order_swaps_columns.md) |  |
| [`current_setting` was null for a setting of the client's own](current_setting_is_null.md) | A setting that only PostgreSQL has gets `42704`, as it does from `SHOW`, and no longer null. |
| [A cursor sees writes that came after it was opened, and gives rows that were rolled back](cursor_reads_the_wrong_moment.md) |  |
| [A bit that flipped in a spilled file reached the answer](damage_to_a_spill_reaches_the_answer.md) | A copy and a CRC of all that is spilled, and eight bytes for each write. |
| [Under `DateStyle` DMY, some casts beside a view or a scenario read the month first](day_first_cast_beside_a_view_reads_the_month_first.md) |  |
| [Under `DateStyle DMY`, a cast of a text that ends in an interval has the month first](day_first_cast_that_ends_in_an_interval_has_the_month_first.md) | Under `DMY`, a statement that reads more than tables is bound once more, and twice if its stored SQL makes a date of a text. |
| [Under `DateStyle` DMY, odd spellings of a date beside a capture or a view had the month first](day_first_date_inside_what_if_has_the_month_first.md) |  |
| [01/04/2026 was always loaded as 4 January](day_first_dates_cannot_be_declared.md) |  |
| [Under `DateStyle DMY`, a text parameter that a capture casts had the month first](day_first_parameter_of_a_capture_has_the_month_first.md) | A statement walks a capture's plan once for each text parameter. |
| [Under `DateStyle DMY`, a scenario that reaches a capture through a view has the month first](day_first_scenario_through_a_view_has_the_month_first.md) |  |
| [Under `DMY`, a subquery's date for a parameter has the month first beside a view that casts a text](day_first_subquery_sets_a_parameter_beside_a_view_that_casts.md) | Under `DMY`, a scenario with a text is rerun if the capture's residual casts a text with the month first. |
| [Under `DateStyle DMY`, a sweep's value has the month first](day_first_sweep_value_has_the_month_first.md) | Under `DMY`, a sweep cannot list `'1.2.3'`, as in version 0.4. |
| [Under `DateStyle DMY`, a part of a sweep's text still had the month first](day_first_sweep_value_still_has_the_month_first.md) | Under `DMY`, a sweep of codes such as `plan 7` gets `0A000` beside a view that casts a text to a date. |
| [Under `DMY`, a subquery sets a parameter that a capture reads with the month first](day_first_text_from_a_subquery_sets_a_parameter_month_first.md) |  |
| [Under `DateStyle DMY`, a part of a text in a sweep's plain list had the month first](day_first_text_in_a_sweeps_plain_list_still_has_the_month_first.md) | Under `DMY`, a quoted `'1.5.2'` in a list is refused beside such a cast too. |
| [Two overlapping DDL statements leave a view that reads the wrong relation, or a table without a schema](ddl_races_break_dependencies.md) | One of the two gets `40001`, or is tried again if it stands alone. |
| [A decimal comma passed for the delimiter, and floats had none](decimal_comma_is_misread.md) |  |
| [A default keeps its old rounding after `ALTER … TYPE`](default_keeps_its_old_rounding.md) | An optional field in manifests. |
| [The default of a function's parameter moves with its caller's time zone, if the function's body is a string](default_of_a_quoted_function_takes_its_callers_zone.md) | The functions that a default calls cannot be dropped without it. A capture that 0.6 made with a moved default is `stale`. |
| [The default of a varchar[] column is listed as `'{}'::character varying`, so a tool that copies the table makes a statement that fails](default_of_a_varchar_array_is_listed_as_a_varchar.md) |  |
| [A default that is a time lost its hours when the column's type changed](default_time_is_cast_twice.md) | A column has a new field, `uncast_default`, which is safe to lose. Defaults that are already stored lack it. |
| [A new column of a Delta table shows the values of a dropped one whose name is alike](delta_column_takes_a_dropped_columns_values.md) |  |
| [A Delta partition value with an exponent and too many places is rounded](delta_partition_with_an_exponent_is_rounded.md) |  |
| [A view's question gives the baseline after a swap of columns, once another column is dropped](drop_column_lifts_the_views_refusal.md) | None of its own. |
| [DuckDB read the key of a view of `COMPARE` as a float](duckdb_reads_a_compare_views_key_as_a_float.md) |  |
| [After a capture's factor goes from 0.9 to 0.95, DuckDB reads a view of it ten times too large](duckdb_reads_a_view_ten_times_too_large.md) | A query on `pg_attribute` or `information_schema.columns` binds each such view that its user may see, and passes once over each capture's record. DuckDB reads a computed `numeric` as a `DOUBLE`, as it does from PostgreSQL, unless the query casts it. |
| [DuckDB's `postgres_query` loses digits of a `numeric(p,s)` column](duckdb_reads_a_what_if_as_floats.md) |  |
| [A Delta table whose log has an empty commit is read without that commit: its rows are missing, and the rows that it deleted are back](emptied_delta_commit_gives_fewer_rows.md) |  |
| [An emptied `sales_2026_Q2` beside `sales_2026_Q1` gave fewer rows](emptied_file_with_a_capital_in_its_name_gives_fewer_rows.md) |  |
| [An emptied Parquet file without an ending can pass for a marker](emptied_file_with_another_start_gives_fewer_rows.md) | A marker such as `READY` among Hive's files, which have no ending, stops the table until it is removed or a pattern leaves it out. |
| [An emptied Parquet file gave fewer rows, unless its name ended in `.parquet`](emptied_parquet_file_of_another_name_gives_fewer_rows.md) |  |
| [An empty file among Parquet files was judged by its name's length](empty_file_is_judged_by_its_names_length.md) |  |
| [An empty node at a former voter's address joined that cluster, whatever its seeds](empty_node_is_drawn_into_another_cluster.md) | An emptied voter that shares no seed with the others now waits for one of its own to answer, as any other node does. If none ever does, as when it lists only itself, it waits until it is given the cluster's seeds. It used to be taken back, but to the node the two cases look alike. |
| [Of equal numbers in a sorted subquery, a group may keep another than PostgreSQL's](equal_numbers_ignore_a_sorted_subquerys_order.md) | Such a fold works a row at a time. A capture keeps a term for each value under a `min` or `max` that a class changes. |
| [Two keys of a `ROLLUP` become one if their parameters are equal](equal_parameters_merge_two_keys_of_a_rollup.md) | `SELECT s / $1 … GROUP BY ROLLUP (s / $2)` gets `42803` also when the two are equal, as in PostgreSQL. |
| [A backslash in an array's unquoted member protected nothing](escape_in_an_array_is_lost.md) |  |
| [`U&'\0000fence'` became NULL](escaped_nul_spells_a_fences_mark.md) | An older view or definition that has the escape now gets that error. |
| [A restore that was tried out on an etcd of its own made the original answer with its rows](etcd_drill_answers_for_the_original.md) | One optional field in a notice. With `--etcd`, a write through a node that has only just joined can wait until the others' next heartbeat, 1.5 s in a small cluster. |
| [A restore that is tried out at a dead node's address, on an etcd of its own, makes the original answer with its rows](etcd_drill_at_a_dead_nodes_address.md) | The first request from a process waits for one read of the catalog, and 200 ms at most. |
| [One #DIV/0! among amounts makes them text under INFER, so 9.90 is the dearest fee](excels_div_0_still_makes_amounts_text.md) |  |
| [An explanation did not hold in PostgreSQL where a window had ties, or string_agg no order](explanation_fails_on_rerun_with_tied_window.md) |  |
| [An explanation did not hold in PostgreSQL where a window with PARTITION BY read a subquery sorted by a column that it does not give](explanation_fails_where_a_window_inherits_a_hidden_order.md) |  |
| [On `pg_catalog`, an expression without an alias had another name than in PostgreSQL](expression_on_pg_catalog_has_another_name.md) | The query is parsed once more. |
| [An upload with a bad value is said to be `committed_in_part`, though nothing was committed](failed_upload_says_committed_in_part.md) |  |
| [A manifest that is put back after the upgrade from 0.2 swaps a capture's columns](file_put_back_after_a_migration_swaps_a_captures_columns.md) | A scenario that names a table whose manifest is missing during the upgrade needs `REFRESH SCENARIO`. |
| [A filter above a window hides that window's error](filter_hides_a_windows_error.md) |  |
| [A constant that fails in an aggregate's order raised no error under a filter that is never true](filter_hides_the_error_of_a_constant_order.md) | It [also failed](unneeded_aggregate_fails_on_a_constant.md) where nothing reads the aggregate, until that was mended. |
| [A backslash at the very end of a text load turned a NULL into a value](final_backslash_hides_a_null.md) |  |
| [A float parameter with a large range gave wrong answers, even with no scenario](float_parameter_range_is_clamped_wrongly.md) | Such a capture has a term for each float beyond the range too. For what 0.2 made in this way, see `captures_of_0_2_keep_wrong_terms`. |
| [Some floats were printed with other digits than PostgreSQL's](floats_are_printed_with_other_digits.md) | A float is formatted twice and read back once. |
| [`CREATE TABLE AS` gave another scale than PostgreSQL to a constant `CASE` in some subqueries](folded_case_loses_its_scale_on_the_way_up.md) | Forms that were right are refused too, such as a constant `CASE` in a view. |
| [`CREATE TABLE AS` gave a scale to a `CASE` that PostgreSQL does not fold](folded_case_rounds_what_postgresql_keeps.md) | Where PostgreSQL does fold such a `CASE`, the column had no scale, as in 0.2.2. [Most of those](folded_case_loses_its_scale_on_the_way_up.md) have it now. |
| [`COPY` of `s3://bucket/calls/` loaded the object `calls` in the folder's place](folder_is_taken_for_an_object.md) |  |
| [A folder table drops a later folder's offset, or its leading zeros beside the same number](folder_table_drops_a_later_folders_offset.md) | A table with both `month=1` and `month=01` needs `REFRESH COLUMNS`, and then has texts. |
| [A folder table leaves out files that arrive under `_late/`, with no notice](folder_table_leaves_out_later_files_in_silence.md) |  |
| [A folder such as `month=3` gave NULL if it was a link](folder_values_go_missing.md) | One optional field in the description of a file that nodes send each other. |
| [The folders `app=1.1` and `app=1.10` become one value](folders_1_1_and_1_10_become_one_value.md) |  |
| [A folder's value was rounded, if other files stored its column in a narrower type](folders_value_is_rounded_to_older_files_type.md) |  |
| [Two files whose hashes share 32 bits are read with one footer](footer_cache_confuses_files.md) |  |
| [A foreign key between a `character` and a text takes orphans](foreign_key_between_character_and_text_goes_by_the_wrong_type.md) |  |
| [A foreign key compared a `timestamptz` with a date in UTC](foreign_key_compares_in_utc.md) | PostgreSQL accepts such a key. Here it needs one type on both sides, or `NOT ENFORCED`. |
| [A scenario with a table's former name still gave the baseline after a drop, and in a subquery](former_name_is_lost_on_the_way.md) | An optional field in a capture's record. |
| [Just after a voter was replaced, one old disk and two stopped voters let a node answer without an acknowledged write, for a few seconds](former_quorum_answers_the_old_way.md) | In that case the catalog waits for one more voter with a good log. A voter that has missed the replacement of two others learns anew. A log that last ran under an earlier version has no electorate, and is not held back. |
| [A function cuts a `character` to one letter](function_cuts_a_character_to_one_letter.md) |  |
| [In a transaction, a function in INSERT … VALUES does not see the rows that were just inserted](function_in_an_insert_misses_the_transactions_rows.md) | Such an `INSERT` is resolved twice. Duplicate keys that 0.6 has stored stay. |
| [Under grouping sets, a function was taken for its namesake or its operator](function_is_taken_for_its_namesake_among_keys.md) | That refusal. `SELECT mod(k, 2) … GROUP BY ROLLUP (k % 2)` now gets `42803`, as in PostgreSQL. |
| [jsonb_agg over a function that RETURNS TABLE with one column makes objects, where PostgreSQL makes plain values](function_of_one_column_is_taken_for_a_row.md) |  |
| [Outside `public`, a function may take a built-in's name](function_with_a_built_ins_name_is_never_called.md) | This is a refusal where PostgreSQL answers. A function of such a name that 0.6 has stored can still be replaced, and called with its schema. |
| [Some texts were read otherwise than in PostgreSQL, without an error](grammar_is_not_postgresqls.md) | What 0.2 stored with a text such as `10k` has to be respelled: see `stored_text_of_0_2_is_refused`. |
| [Of equal values from a recursion, a group shows a later round's](group_over_a_recursion_shows_a_later_rounds_value.md) | A query that shows a recursion's rows without `ORDER BY` sorts them, so a cursor over one that never ends gets `53400`. |
| [A row of totals kept a key's value where it should have had NULL](grouping_sets_keep_a_key_that_is_rolled_up.md) |  |
| [CASE and OR did not keep a row from a subquery, which then failed on it](guard_does_not_protect_a_subquery.md) | A gate reads the outer rows a second time. Only a guarded subquery that can fail has one, and it is left out if it would have over 400 operators. |
| [CASE and WHERE did not keep a row from what a subquery in FROM computes](guard_does_not_reach_into_from.md) | Such a subquery is planned once for each guarded use. Recipes are no longer followed once a statement has copied 5,000 parts. The plan that a capture with `WHY NOT` stores is larger. See also `recipes_make_a_plan_too_large`. |
| [A float of 16 bits gained digits](half_float_gains_digits.md) |  |
| [An `s3://` path with `#` or `?` loaded other objects than it named](hash_or_question_mark_loads_other_files.md) | `%20` in a path is no longer decoded: write the space. |
| [A header in nearly the columns' words swapped them](header_in_other_words_swaps_columns.md) |  |
| [In a file of one column that begins with a blank line, INFER names the column by the header, and then loads the header as a row too](header_of_one_column_below_a_blank_line_becomes_a_row.md) |  |
| [`pg_table_is_visible` was true for a table that another hides](hidden_table_is_visible_in_pg_catalog.md) |  |
| [A transactional Hive table that had only been inserted into gave each row twice](hive_table_of_deltas_is_loaded_twice.md) | Such a table is refused before any compaction too, as the manual always said. |
| [HTTP answers 503, "nothing happened", after a write of the same request has committed](http_says_nothing_happened_after_a_write.md) | A request of several statements is no longer tried again by the node after a conflict. |
| [After a catalog's table is set back to earlier metadata and altered anew, a node answers by the columns of the commit that was given up](iceberg_answers_by_metadata_that_was_given_up.md) | A capture of an Iceberg table is `stale` once after the upgrade, since it recorded the former fingerprint. To keep both fingerprints was rejected: the capture of a table that was set back would have stayed current. |
| [An Iceberg table that was moved from Hadoop's catalog to another goes on showing its old rows](iceberg_is_stale_after_a_move_to_another_catalog.md) | Up to two more files are read for each statement, and `version-hint.text`. |
| [An Iceberg table goes on showing its old rows after `write.metadata.path` is set](iceberg_is_stale_after_its_metadata_path_is_set.md) | Two more listings for each statement, and one for each further folder of the table that is neither its data nor a partition, up to 32. |
| [Iceberg metadata that a writer wrote and failed to commit is read as the table](iceberg_metadata_that_was_never_committed_is_read.md) | Most existing Iceberg tables are refused, and their schedules stop, until an administrator sets their location. A guess can still read what was not committed, and says so in each statement. |
| [An Iceberg partition column whose name has a space, a hyphen, a dot or a first digit is NULL](iceberg_partition_with_an_odd_name_is_null.md) | Captures and pins that were made from such a table are wrong until they are refreshed. |
| [Of a numeric, `fee + 2` and `fee + 2::numeric` were two keys of grouping sets](implied_cast_of_a_number_makes_two_keys.md) | Such a query gets `0A000`, and a stored capture of one `WI001`. So does one that has both keys in every set, as in `GROUP BY fee + 2, fee + 2::numeric, ROLLUP (k)`, which version 0.2.2 answered rightly. Since [a later fix](quoted_number_makes_a_twin_key.md) the plain cases are one key, and are answered. |
| [An `IN` list lost its members to one that only seemed to fail](in_list_loses_its_members.md) |  |
| [`INFER` cut a file of semicolons at its decimal commas](infer_cuts_a_european_sheet_at_its_decimal_commas.md) | A file of commas whose header and rows all have as many semicolons needs a list of columns. |
| [Under INFER, a later file's values lose their `Z`, or their date, with no error and no notice](infer_cuts_a_later_files_zone_or_date.md) |  |
| [COPY … INFER still loads an exact total if another of its numbers is a weighted mean or a maximum, and JSON's amounts stay text if one is "0" and another "0.00"](infer_loads_a_total_beside_a_weighted_mean.md) |  |
| [COPY … INFER does not see a table that its name stands for, unless that is in the first schema of the path](infer_loads_past_a_temporary_table_into_a_new_one.md) |  |
| [One `n/a` makes INFER store a column of amounts as text, so 9.90 is the dearest fee](infer_makes_amounts_text.md) | A file that was meant to have such a column as text needs its table made first. |
| [One `n/a` made `INFER` store amounts as text, and nothing said so](infer_makes_amounts_text_without_a_notice.md) | Postcodes and telephone numbers get that notice too. |
| [In a JSON file, one "n/a" or "" makes INFER store amounts or dates as jsonb or text, and here there is not even a notice](infer_makes_json_amounts_text.md) | A key whose strings are all like `1.10` becomes a number, as it does in a CSV. |
| [INFER now makes numbers of JSON's strings "1.1" and "1.10", which then are one group, and drops the plus of "+49.301234" in CSV too. 0.6 keeps them as text](infer_makes_numbers_of_json_versions_and_telephone_numbers.md) | Only a key's first 1,000 different numbers are compared. |
| [`INFER` rounds a month's last instant into the next](infer_rounds_a_months_last_instant_into_the_next.md) | pandas' `Timestamp.now()` has only microseconds, but true nanoseconds need a table made beforehand. Tables that were loaded before keep their rounded values. |
| [`COPY … INFER` changes the integers of one file if another has that column as a float](infer_rounds_integers_beside_a_float_file.md) | With large integers it is a `numeric`, so a NaN or an infinity in it fails the load. Tables that were loaded before keep their rounded values. |
| [Under INFER, a later Parquet file's list [1.5, 2.49] is stored as {2,2}, with no error and no notice](infer_rounds_the_members_of_a_list.md) | Under `INFER` a list's members are converted twice. |
| [A daily load with `INFER` still changed a later file's codes and slots](infer_still_changes_a_later_files_texts.md) |  |
| [`INFER` loads the slot `2026-03-01 10:00-11:00` as an instant](infer_takes_a_time_slot_for_an_offset.md) | An instant west of Greenwich that is written with a space and without seconds is inferred as text. |
| [`INFER` took a sheet's title for its header](infer_takes_a_title_for_the_header.md) | A file without a header whose first row has words above all its numbers needs a list of columns. |
| [`INFER` turned a text such as `2026-01-31 East` into an instant](infer_turns_a_date_and_a_word_into_a_moment.md) |  |
| [An inferred scale rounded the next file](inferred_scale_rounds_later_files.md) |  |
| [A daily load with `INFER` rounded a later file's fractions, and dropped its times and offsets](inferred_type_changes_a_later_files_values.md) | A load that is meant to round must leave `INFER` out. Values of another type than their column's are read twice. |
| [Under ROLLUP, a call whose body equals another key is merged with that key, and the subtotals show a value in the place of NULL](inlined_call_is_taken_for_another_grouping_key.md) |  |
| [A statement's question was asked at one point only, if its axis read the input through `what_if()`](inner_axis_hides_an_outer_input_of_its_name.md) |  |
| [A one-time test over no rows raises no error in some subqueries of `FROM`](inner_one_time_test_raises_no_error.md) | None until a statement has failed once. |
| [A sweep's statements took the values of an inner question's input](inner_question_takes_a_sweeps_input.md) | A copy of the statements for each question at each point. |
| [After `ADD COLUMN`, a scenario's `INSERT` hid the errors of the new column's value](insert_drops_a_new_columns_errors.md) |  |
| [A timestamp with a zone becomes a `timestamp` of local clocks, if Arrow wrote it for Spark](int96_with_a_zone_loses_its_instant.md) | An external table over such files gets `55000` for the column until `REFRESH COLUMNS`. Tables that `INFER` made keep their local clocks. |
| [An interrupted capture can be listed as failed, and then commit](interrupted_capture_is_listed_as_failed_and_then_commits.md) | The client must send an interrupted capture again. |
| [A capture that a crash interrupted was pushed out of `whatif.captures` by other people's conflicts](interrupted_capture_is_not_listed.md) | Nodes cache up to 512 failures. |
| [After a crash in `REFRESH CAPTURE a, b`, only `a` is listed as failed](interrupted_refresh_of_two_reports_only_one.md) |  |
| [An interval on `pg_catalog` was written in ISO 8601](interval_on_pg_catalog_is_misspelt.md) |  |
| [On `pg_catalog`, three days were not longer than one](intervals_on_pg_catalog_are_compared_by_their_parts.md) |  |
| [An UPDATE with a subquery reported a NULL where PostgreSQL reports a later column's overflow](joined_update_checks_not_null_too_early.md) |  |
| [`json_agg` of arrays puts a line feed before a NULL](json_agg_of_arrays_breaks_the_line_before_a_null.md) |  |
| [A `json` column was accepted as a key](json_column_is_accepted_as_a_key.md) | A table of 0.6 keeps such a key, which goes on comparing texts. |
| [COPY … TO (FORMAT json) writes every timestamptz in UTC, so a call of 1 April in Paris is exported as one of 31 March](json_export_ignores_the_sessions_time_zone.md) |  |
| [A JSON file of one line was taken for a header](json_is_taken_for_a_header.md) |  |
| [Under grouping sets, a key in another spelling was not found where PostgreSQL finds it](key_in_another_spelling.md) | A stored capture whose subtotals had the mistake binds to another plan, so it is rerun until it is refreshed. `d AT TIME ZONE 'UTC'` under `ROLLUP (d::timestamptz)` alone now gets `42803`, as in PostgreSQL. |
| [Under grouping sets, `HAVING` took a key's value where PostgreSQL has taken the key apart](key_is_found_in_an_or_that_having_factors.md) | `HAVING k > 1 AND b OR k > 1 AND e` is refused under `ROLLUP (b OR e)`. |
| [Under grouping sets, a subquery or a NOT took a key's value, where PostgreSQL reads its columns](key_is_found_where_postgresql_computes_it_anew.md) |  |
| [A subquery in two spellings was another key of grouping sets than in PostgreSQL](key_that_is_shown_twice_has_other_subtotals.md) | Some near-twins that had PostgreSQL's answer are refused. With a single set, `grouping(…)` of a near-twin still gets `42803`. |
| [Under grouping sets, a key that has a subquery was found where PostgreSQL computes it anew](key_with_a_subquery_is_found_in_a_wider_expression.md) | The subquery is then computed twice. A stored capture of this shape binds to another plan, so it is rerun until it is refreshed. |
| [A partition of a lake table was loaded with its deleted rows](lake_partition_is_not_refused.md) | Every load of a folder under a narrow grant gets that notice. |
| [A named scenario gave the baseline once a table that had taken its name was dropped](late_name_is_lost_with_its_table.md) | Such a drop also writes those scenarios' entries, so it conflicts with a statement that replaces one at the same time. |
| [A second file's `tax` was loaded as `discount`](later_file_with_another_header_fills_the_wrong_column.md) | The coordinator reads the start of one file more. |
| [A join inside a LATERAL subquery could not see the tables to the left](lateral_loses_its_left_side.md) |  |
| [A node went on answering from a catalog that it had found to be old](lease_outlives_a_refused_catalog.md) |  |
| [A DELETE on a left-joined table left padded rows that a rerun does not have](left_join_takes_another_tables_uniqueness.md) | The query is planned once for each such question. For what 0.2 made in this way, see `captures_of_0_2_keep_wrong_terms`. |
| [A lever offered a plan that the capture lacked](lever_offers_a_plan_that_the_capture_lacks.md) |  |
| [`CREATE TABLE AS` gave a scale out of a subquery with `LIMIT ALL`](limit_all_gives_a_scale.md) | A `WITH` query with `LIMIT ALL` now [loses a scale](folded_case_loses_its_scale_on_the_way_up.md), as one with any other limit does. |
| [The same `ALTER CAPTURE … ALLOW` makes a capture `stale`, once its function has gained an overload](line_that_is_allowed_again_makes_a_capture_stale.md) | To send a line again does not renew its function. `REFRESH CAPTURE` does. |
| [array_agg over unnest still sorts a list by value if the view with the list is a join's right side, or a window or an ORDER BY of the row's key lies between. 0.6 too](list_still_comes_sorted_by_value_behind_a_join_or_a_window.md) | One more window where such an order shows. Earlier captures of such queries are in doubt. |
| [Under `DMY`, a sweep's `'01.04'` has the month first if stored SQL adds the year](listed_day_and_month_is_read_with_the_month_first.md) |  |
| [Only the first page of a spoilt S3 listing was loaded](listing_ends_early_in_silence.md) |  |
| [In a view, the literal argument of a user's function named `trace`, `answer` or `sources` is read in the reader's time zone](literal_of_a_function_named_trace_takes_the_readers_zone.md) | A stored text that has one of those five words is parsed once or twice more, for a reader in another zone. |
| [A literal that was the subject of a `CASE` lost its trailing spaces beside a `character`](literal_subject_of_case_loses_its_spaces.md) |  |
| [A load that overlaps a `TRUNCATE` leaves a file's rows in the table twice, though `NEW_FILES` is used](load_beside_a_truncate_takes_a_file_twice.md) | A stored field. The later of the two gets `40001`, or is run again if it is a transaction by itself. |
| [A load with `NEW_FILES` that found nothing did not conflict with a `TRUNCATE`](load_of_no_new_file_misses_a_truncate.md) | The second of the two gets `40001`, as the manual says. |
| [An alias of over 63 bytes stayed whole on `pg_catalog`](long_alias_on_pg_catalog_stays_whole.md) |  |
| [A name of over 63 bytes was not truncated](long_names_are_not_truncated.md) | A statement that has a long name goes through the list of all relations. A name inside a bound parameter of `what_if` is not truncated, and has to be written as it is stored. |
| [A point that is an error by itself was answered in a sweep of eight points or more](long_sweep_hides_an_error.md) | A sweep in one plan binds its statements once for each point. |
| [A condition outside a `MATERIALIZED` query can hide an error inside it](materialized_is_no_fence.md) | What can fail is computed once more, unless the answer computes all of it. |
| [A materialised query's error is missed under an offset, ties or a window, and raised under an empty total](materialized_query_is_unchecked_under_offset_ties_or_a_window.md) | A materialised query with a sum of intervals or floats is computed once more if the answer does not compute it all. That check has no gate, so a sum that does overflow fails even if the query is joined to no rows. |
| [A column of a materialised `WITH` query that nobody reads may raise no error](materialized_query_skips_an_unused_column.md) | A capture keeps terms for a check that its classes reach. |
| [A member of a varchar[] is taken for a text beside a char(n), so its trailing spaces count and rows are lost without a word](member_of_a_varchar_array_counts_its_spaces.md) | Of an array column that an earlier version made without a length it is not known. A member whose trailing spaces matter beside a `character` is then refused, until the column is given its type again. |
| [A merge of small segments could take two that were no neighbours](merge_finds_a_run_around_another.md) |  |
| [`MERGE` took away a key that `RESTRICT` protects](merge_ignores_restrict.md) | Under `RESTRICT`, a query for each edit, and a second pass over the lots. |
| [A large MERGE commits though it takes away a key that ON DELETE RESTRICT protects](merge_in_lots_ignores_restrict.md) | Under `RESTRICT`, the rows of the lots stay in memory while the other constraints are checked. |
| [A large MERGE deletes a key under ON DELETE RESTRICT, though a row that it inserts refers to that key](merge_in_lots_ignores_restrict_for_the_rows_it_inserts.md) | Under `RESTRICT`, the rows of the lots stay in memory while the other constraints are checked. |
| [A MERGE whose clauses cover every source row inserts thousands of customers twice, and thousands not at all](merge_loses_rows_of_a_source_that_sums_floats.md) | Each term of such a sum is made a decimal, and the last digits may be none that PostgreSQL gives. Statements without a sum of floats pay nothing. |
| [A `character` that `USING` had merged with a `text` was compared with its trailing spaces](merged_character_keeps_trailing_spaces.md) | That refusal, also where the value is only shown, which version 0.2.2 answered rightly. An older capture with such a join is bound to another plan, and so is rerun until it is refreshed. |
| [A `varchar` that `USING` merges was listed as `text`, and some untyped operands were refused](merged_varchar_is_listed_as_text.md) |  |
| [With two of three nodes dead, `/metrics` goes on saying that all is whole](metrics_say_whole_with_most_nodes_dead.md) |  |
| [After the migration, a scenario changed a table that had swapped names with its own](migrated_scenario_changes_another_table.md) | While the old table is kept, to ask the reloaded one itself takes `REFRESH SCENARIO`, as after any later reload. |
| [After the migration, a view or a scenario took two swapped columns for each other](migrated_view_shows_swapped_columns.md) | Such a text is also refused where 0.2.3 answered by the name. |
| [The migration took a column that was dropped and added again for the captured one](migration_takes_an_added_column_for_a_dropped_one.md) | None. If no later column is left, format 1 cannot tell this from a change of type, and the two count as one, as they did in 0.2.3. |
| [A capture whose query is now refused kept the wrong rows that an earlier version gave it](misread_capture_keeps_its_rows.md) | Such a capture is refused even if its rows happen to be right. It has to be made again from its tables. |
| [After a table was renamed and captured anew, its named scenarios gave the baseline](named_scenario_loses_its_renamed_table.md) | An optional field in a table's record, of up to 64 names. A rename that an earlier version made is not known, so scenarios from before it have to be written anew. A node of an earlier version forgets the names when it writes to the table. |
| [A named scenario changed a dropped table that had lost its name before the scenario was made](named_scenario_passes_to_a_dropped_namesake.md) |  |
| [A named scenario changed a table that had lost its name before the scenario was made](named_scenario_passes_to_a_former_namesake.md) | An optional field in every entry. A scenario that an earlier version made lacks it. A table stays ruled out if it gets the name back and loses it once more. A statement that is written in the question itself means every table that has had the name. |
| [After an unrelated ADD COLUMN, a named scenario that makes JSON of a row gets keys such as "usd #9ac5e547c3ed4de2"](named_scenario_sees_a_row_under_inner_names.md) |  |
| [A named scenario that broke a foreign key got a figure](named_scenario_skips_its_foreign_key.md) | A named scenario that changes the parent of what is asked needs `SELECT` on that parent, as a typed one does. |
| [A named scenario, a stored question and relaxed SQL go over to another function](named_scenario_takes_a_later_overload.md) | A scenario fails once an overload is dropped that its call could have meant, though it did not, until `REFRESH SCENARIO`. A view keeps its questions' functions from being dropped. Relaxed SQL with definitions does not run on PostgreSQL. |
| [Two captures under one named scenario disagreed on a sum of floats](named_scenario_with_a_sum_of_floats_differs_between_its_captures.md) | A sum of floats is exact, and slower, also in a named scenario that only one capture reads. |
| [Two named scenarios with the same question get one answer, for two captures](named_scenarios_share_a_question_across_captures.md) |  |
| [A correlated subquery over groups, DISTINCT or a window failed on a row that matches no outer one](nested_source_fails_on_other_keys.md) | The second try reads the outer rows once more. Eleven of those 700 now answer where PostgreSQL fails, as we did: it computes the subquery for rows that the answer does not need, mostly to hash an `EXISTS`. |
| [A CSV that has gained a field loads that field into the column which its folder gives, with no error and no notice](new_field_of_a_csv_replaces_its_folders_value.md) | A header that has the folder's column under an unrelated name, as `Monat` under `month=3`, needs a list of columns. |
| [A CSV under month=3 that has gained the field `fee_per_month` stores that as the month](new_field_that_has_a_folders_word_replaces_its_value.md) |  |
| [`COPY` with `NEW_FILES` loads a file twice if its folder also has a link to it](new_files_loads_a_linked_file_twice.md) |  |
| [CREATE TABLE AS over a function of a set gives a column the limit of the function's source](new_table_takes_the_wrong_limits.md) |  |
| [A view that was made today was respelled as if version 0.2 had stored it](new_view_is_respelled.md) | A manifest has a new field, `is_spelled_anew`, which is safe to lose. |
| [A change that took effect was said to have none](no_effect_notice_is_false.md) |  |
| [A node with superseded time zones answered captures by them](node_with_old_time_zones_answers_from_old_terms.md) | A node that is behind refuses those captures until it is restarted with the latest rules. |
| [Nodes loaded their own, different files of one name, size and time](nodes_load_their_own_files_of_one_name.md) | Where every machine has its own equal copy of the files, one node now reads them all. Use a shared volume or S3 for a large load. |
| [On `pg_catalog`, `now()::text` lacked its zone, and an interval's text could not be cast back](now_as_text_on_pg_catalog_lacks_its_zone.md) |  |
| [In a query that also has `current_user` or reads `pg_catalog`, `now()` is the statement's time, and not the transaction's](now_beside_current_user_is_another_time.md) |  |
| [A capture missed the error of an operand beside a CASE that is NULL](null_case_hides_another_operands_error.md) | What the branches of such a `CASE` read tells terms apart, so there may be more of them. Captures that are already stored keep their terms. |
| [A capture missed the error of a subquery's column in a row where another operand is NULL](null_hides_error_of_a_subquerys_column.md) | Such a column is computed for more rows at capture, and perhaps twice. That was not measured. |
| [A capture missed the error of a `UNION ALL`'s column in a row where another operand is NULL](null_hides_error_under_a_union.md) | Such a column is computed at capture. |
| [CREATE TABLE AS lost the declared scale of `coalesce(price, NULL)`](null_in_coalesce_loses_the_scale.md) |  |
| [Under grouping sets, a NULL in an `AND` of `HAVING` changed which subtotals were kept](null_in_having_hides_a_key.md) | That refusal. |
| [A capture missed the error of an operand in a row where another operand is NULL](null_operand_hides_another_operands_error.md) | A fixed piece that can fail is computed twice at capture if another piece may be NULL. Captures that are already stored [are in doubt](older_records_keep_their_mistakes.md) until they are refreshed, if they may have this mistake. |
| [Numbering the items of FROM made relaxed SQL fail on rerun, or be refused](numbering_rows_spoils_relaxed_sql.md) | There, two windows may again take rows that look alike in different orders in PostgreSQL: see `relaxed_sql_numbers_rows_too_coarsely`. |
| [Two old images and two voters that were down while a node was added answer without an acknowledged load](old_images_beside_voters_that_were_replaced.md) |  |
| [A change by a table's old name reached the older of two captures, and not the newer](old_name_changes_only_one_of_two_captures_of_a_table.md) |  |
| [After the upgrade from 0.5, a capture answers a scenario on which its own rerun, a new capture and PostgreSQL fail](older_capture_answers_where_its_rerun_fails.md) | Such captures need a refresh after the upgrade. |
| [A capture of 0.4 over a view turned stale when the table beneath was renamed](older_capture_over_a_view_turns_stale_at_a_rename.md) |  |
| [An older capture can miss an overflow, or the error of a subquery's column, beside a NULL](older_capture_skips_an_overflow.md) | Everyday sums of 0.2.2 have the mark too. Without their tables they need that statement once. |
| [A named scenario lost a renamed table that an older node had written to](older_node_forgets_former_names.md) |  |
| [A scenario, a view or a capture that an earlier version stored could keep that version's mistake](older_records_keep_their_mistakes.md) | An optional field in every entry. Some older records that were right are refused with those that were not, and [the manual](../../docs/operating.md#upgrading) says what to make again: a scenario over a dropped table that no capture knows, a view with a list of aliases over a capture's `*`, and a capture whose operands never are NULL, which is rerun until it is refreshed and gets `WI001` if its tables are gone. |
| [An older view lost its rows at the upgrade](older_view_is_reordered_with_nothing_changed.md) | Such a comparison gets `55000` until the view is made again. An older view that has a `t.*`, and compares with a subquery over a named scenario's capture, can get `55000` though it is right. |
| [`jsonb_agg(i)` over a function that RETURNS TABLE of one column gives [{"id": 1}, …] for [1, …]](one_column_function_becomes_json_objects.md) |  |
| [Grouping sets that listed one key in two spellings could differ in their subtotals](one_key_is_listed_in_two_spellings.md) | Such a query is not answered, even if the difference would not have shown in its rows: 15 of 4,000 such random queries are refused, of which 2 had been wrong. A stored capture of one can no longer be rerun or refreshed. |
| [One telling name in a header was ignored](one_telling_name_in_a_header_is_ignored.md) |  |
| [A subquery that PostgreSQL runs before it reads any row raised no error if there were none](one_time_test_raises_no_error.md) |  |
| [An outer join lost rows if it told 1.0 from 1.00 in what a window had picked](outer_join_computes_a_window_twice.md) | Such a side is gathered, and has to fit in memory. So is one that aggregates or sorts by a `numeric`, a float or an `interval` after its rows were numbered. |
| [An outer join lost rows if it told 1.0 from 1.00 in a minimum or a group's key](outer_join_computes_other_spellings_twice.md) | Such a side is gathered, and has to fit in memory. So is one that aggregates, sorts or limits by such a value again. A comparison by value is planned as before. |
| [A scenario's outer join inserted NULL into a `NOT NULL` column that is newer than its capture](outer_join_fills_a_newer_column_with_null.md) | That comes also if every row has a partner. Write an inner join, list the columns, or refresh the capture. |
| [A key that pandas wrote as its index is NULL in each file whose keys are evenly spaced](pandas_index_is_null_where_its_ids_are_consecutive.md) | `INFER` and `REFRESH COLUMNS` give such files one more column than before. |
| [A month that pandas shows as 2026-03 is loaded from Parquet as 674](pandas_period_is_loaded_as_its_ordinal.md) | An external table that has such a column as a `bigint` needs `REFRESH COLUMNS`. |
| [One parameter for a date and a timestamp stores midnight in the timestamp](parameter_for_two_columns_loses_its_time.md) |  |
| [A bound parameter without a type got a new one at each use](parameter_has_a_type_for_each_use.md) |  |
| [`to_jsonb(customer)` in a function with the parameter `customer` gives the argument, and not the row of `customers customer`](parameter_hides_a_whole_row.md) | A body such as `SELECT … FROM customer WHERE id = customer`, which PostgreSQL refuses, used to get the parameter. It now gets `0A000`, with a hint. |
| [A parameter of a sweep's axis was widened by a later use](parameter_of_an_axis_is_widened_by_a_later_use.md) |  |
| [A parameter of an upsert or a `MERGE` had a type for each clause](parameter_of_an_upsert_or_merge_has_two_types.md) | A `MERGE` with untyped parameters is bound once more. A statement whose first use makes a parameter a text, and whose second needs a number, now gets `42804` as in PostgreSQL. |
| [A damaged Parquet file was loaded with wrong values, though its checksums showed the damage](parquet_checksums_are_ignored.md) | A CRC-32 over each page that has one. |
| [A Parquet float lost its cents](parquet_float_loses_digits_in_numeric.md) |  |
| [A Parquet timestamp with a zone is stored in a `time` column as UTC's clock, and in a `timestamp` column as its own zone's](parquet_instant_gets_utcs_clock_in_a_time_column.md) |  |
| [A Parquet struct's instant becomes JSON in UTC, though its writer and the loading session are both in Paris](parquet_instant_in_a_struct_falls_on_utcs_day.md) |  |
| [Midnight in Paris was loaded as the day before](parquet_time_zone_is_dropped.md) |  |
| [A partition's value was lost above a subfolder](partition_value_is_lost_above_a_subfolder.md) |  |
| [On `pg_catalog`, a subquery's unnamed column, the order of intervals and `current_schemas(true)` were not PostgreSQL's](pg_catalog_keeps_some_of_datafusions_ways.md) | There, an interval gets `0A000` under `DISTINCT`, `GROUP BY`, a set operation other than `UNION ALL`, `USING`, `nullif`, `ANY` or `IN` with a subquery, and as the key of a window or of an aggregate's order, even if the answer would have been right. The difference of two times does not. |
| [`pg_settings` had one row, and `has_table_privilege` was always true](pg_catalog_makes_up_settings_and_privileges.md) |  |
| [A batch that fails halfway leaves its first half committed](pipeline_half_commits.md) | A batch can get `40001` where its statements were tried again one by one. So can one statement whose `Sync` comes late. |
| [`k + 2` and `k + +2` were one key of grouping sets](plus_sign_makes_no_key_of_its_own.md) | `coalesce(code, 'a')` beside `coalesce(code, 'a'::varchar)` is refused too, though that may be one key. |
| [SHOW POLYNOMIAL failed on a guarded division, and printed baseline numbers for variables](polynomial_is_not_the_captures.md) | A cell with an inner aggregate has a line for each of the inner terms. |
| [A portal whose query reads its table only through a function shows rows that were written after its Bind](portal_over_a_function_sees_later_writes.md) | A portal that is bound ahead of its execution takes a snapshot also for a function that reads nothing. |
| [A portal that writes looked up its names when it was executed, not when it was bound](portal_that_writes_finds_its_tables_late.md) | That refusal, where PostgreSQL writes to the first table. A table that is dropped and made again in between is written to, where PostgreSQL refuses the `DROP`. With a search path or temporary tables, a `Bind` whose `Execute` has not arrived parses the statement once more. |
| [A prepared statement's parameter changed its type along with the column beside it](prepared_parameter_changes_its_type.md) |  |
| [A prepared statement's timestamptz literal moves with each SET TIME ZONE](prepared_statement_reads_its_literals_again_in_another_zone.md) | One more parse after a change of zone. Unlike in PostgreSQL, the instants also outlast DDL on the table. |
| [A prepared `SELECT *` goes on answering after its columns have changed places](prepared_statement_swaps_its_columns.md) |  |
| [`has_table_privilege()` and its kin fold a role's name](privilege_functions_fold_a_roles_name.md) |  |
| [PURGE succeeds, and turns a capture's 5.00 into 0.05: it applies a function's former definition to a column that has been converted since](purge_applies_an_old_function_to_a_converted_column.md) | `PURGE` also gives `WI004` if the two changes had nothing to do with each other. Nothing recorded tells those cases apart. |
| [PURGE turned a capture to the view that had taken a name](purge_follows_a_renamed_view.md) | A view that was replaced reaches a capture only by `REFRESH CAPTURE`. An optional field in a capture's entry holds the views' queries. An earlier version noted none, so its capture over views gets `WI004` once a table of it is altered, until it is refreshed. |
| [`PURGE` turned a capture to a view that had taken its table's name](purge_follows_a_view_in_the_tables_place.md) | `WI004` until the capture is refreshed, also if the view in a table's place lists all its columns, or if a view was made again after a harmless rename or drop of a column. |
| [`PURGE` changes what a capture of whole rows shows: it gains the columns that its table has got since, and a grantee reads them](purge_gives_a_captures_whole_row_a_later_column.md) | One more binding of the query, if one of its tables has other columns than were pinned. |
| [After a purge or a scheduled refresh, a scenario misses a later column that it reads through a `*`](purge_hides_a_later_column_from_a_scenarios_star.md) | None. `sources()` and `DESCRIBE CAPTURE` still show the pinned name until `REFRESH CAPTURE`. |
| [PURGE of a temporary table succeeded, and left its deleted rows on the disk](purge_leaves_a_temporary_tables_rows.md) | The error also comes if the unused file was another temporary table's. |
| [PURGE let a capture's bare name pass to another table](purge_lets_a_bare_name_pass_to_another_table.md) | Such a capture stays `unpurged` until it is refreshed, even if the bare name always meant the other table. |
| [After `ADD COLUMN`, a purge has a capture sum another column, if its query names a join's columns by their places](purge_shifts_the_names_of_a_joins_columns.md) |  |
| [PURGE turned a capture to the table or the column that had taken a name](purge_turns_a_capture_to_another_table.md) | Such a capture stays `unpurged` until it is refreshed, replaced or dropped, as one whose table has only been renamed did already. A column counts if its old name occurs anywhere in the definition. |
| [A question in a statement gave one capture another's version of a table](question_in_a_statement_takes_the_first_captures_version.md) | A question in a statement could be asked once for each capture, and is refused instead. |
| [A question in a view's `FROM` looked up its names each time that it was read](question_in_a_view_finds_its_tables_late.md) | A lasting view whose question names a temporary table is refused, as any other is. |
| [A question in a sweep's axis fills in a column's captured default](question_in_an_axis_takes_a_columns_old_default.md) |  |
| [COMPARE over a question in FROM showed the scenario's figures on both sides](question_in_from_is_asked_once.md) | The inner question runs once for each side or point. The same text in two places that have different scenarios gets `0A000`. |
| [A question in `FROM` read what is stored in the place of a query of the `WITH` around it](question_in_from_overlooks_a_with.md) | Whoever meant what is stored has to write its schema. |
| [`CREATE VIEW` took a `what_if()` whose question named no such column](question_in_what_if_is_not_checked_by_create_view.md) |  |
| [A statement's question missed an earlier change that named a table as its capture does](question_misses_a_change_by_a_tables_old_name.md) | Such a change must name the table as it is called today. |
| [A question's statements computed in a widened column's old type](question_rounds_to_a_widened_columns_old_type.md) |  |
| [A question went by the old type and default of a retyped column that it did not name](question_still_uses_a_retyped_columns_old_type_and_default.md) |  |
| [A statement's question still computed in today's type under a `SWEEP` or a `COMPARE`](question_under_an_exploration_still_computes_in_todays_type.md) |  |
| [A sweep over a parameter gave a flat line if its question set that too](questions_own_set_overrides_a_swept_parameter.md) | None. The line is still flat if a statement before the question's `SET` reads some capture or question that does not depend on the parameter. |
| [The default of a function with a quoted body is read in the caller's time zone, and so is six hours off](quoted_functions_default_is_bound_at_each_call.md) | The functions that a default calls cannot be dropped without it. A capture that 0.6 made with a moved default is `stale`. |
| [A rebuild of an empty table by `DELETE` and `COPY` beside a `NEW_FILES` load leaves each file in it twice](rebuild_of_an_empty_table_takes_files_twice.md) | A plain load in a transaction block gets `40001` if `NEW_FILES` has taken one of its files meanwhile. |
| [After a clean stop that one of five nodes does not survive, `whatif cluster recover` says to drop intact tables](recover_says_to_drop_intact_tables.md) | The command waits for nodes that are joining. |
| [A WHERE on a recursion's key hides the errors of all other keys, also under MATERIALIZED](recursion_skips_the_errors_of_other_keys.md) | A query for one key of a recursion that can fail computes all keys, as PostgreSQL does. A condition on a capture's rows still reads only its own. Under a `LIMIT` without a sort there is no check, since such a recursion need not end. |
| [A recursion whose seed has no row gives none, though its step has a branch that needs no earlier row](recursion_with_an_empty_seed_skips_its_step.md) |  |
| [A refresh after a reload counted a formerly heavy key's rows twice](refresh_after_a_reload_counts_a_formerly_heavy_key_twice.md) | The one refresh after such a reload exchanges rows, or starts afresh. |
| [A refresh kept terms whose scope had been judged by other time zones](refresh_keeps_terms_whose_scope_had_other_time_zones.md) | Such a capture is rerun after any new edition, until it is refreshed. |
| [After a view is reworded and the capture refreshed, `WHY NOT` looks for its operators where they were](refresh_leaves_why_not_with_old_positions.md) | Such a refresh is a full one. |
| [A scenario for `prices` changed a refreshed capture of `old_prices`](refreshed_capture_of_the_old_table_takes_the_scenario.md) | None. Until it is refreshed, the scenario does go on changing such a capture, as docs/sql.md says. |
| [A `regclass` as text was a number, and `has_schema_privilege` was always true](regclass_as_text_is_a_number.md) | None. Without the cast to text, it is [still shown as a number](more_small_differences_from_postgresql.md). |
| [`'Plans'::regclass` was not folded](regclass_keeps_its_case.md) | Capitals now need quotes there, and an unknown name is an error, as in PostgreSQL. |
| [WHY NOT explains a row of a recursion under a LIMIT or row_number(), and relaxed_sql does not give that row on PostgreSQL](relaxed_sql_cannot_break_a_recursions_ties.md) | None. It does not reach [a recursion whose seed has an order](relaxed_sql_leaves_the_partners_of_a_sorted_seed_tied.md). |
| [Two FETCH FIRST ROW ONLY were one operator to relaxed_sql, which dropped both](relaxed_sql_drops_two_limits_for_one.md) | A capture of 0.2 with two such limits answers `WHY NOT` by reruns until it is refreshed. |
| [relaxed_sql reads today's clock if now() or current_date is inside a function](relaxed_sql_drops_what_it_wrote_into_a_function.md) | Two more bindings for each explanation with a call. SQL that carries a definition runs here, and not on PostgreSQL; that is now so also for a function that reads the clock. |
| [Relaxed SQL was checked to bind, but not to be the query that was searched](relaxed_sql_is_not_held_to_its_plan.md) | An explanation whose outline differs needlessly costs a run of its query. |
| [WHY NOT named a condition on now() or current_date, but left it in relaxed_sql](relaxed_sql_keeps_a_condition_on_now.md) | Each `WHY NOT` binds the capture's query again, which also mends captures of 0.2, and binds each relaxed query. |
| [`relaxed_sql` kept the names from before a rename](relaxed_sql_keeps_the_names_before_a_rename.md) | Each explanation looks its tables up in the catalog's snapshot. |
| [relaxed_sql does not give its row on PostgreSQL if the query has ARRAY(SELECT …): the members come in another order](relaxed_sql_leaves_an_arrays_order_open.md) |  |
| [relaxed_sql dropped a quote from some names and typed strings](relaxed_sql_loses_quotes.md) |  |
| [relaxed_sql lacks the row on PostgreSQL, if the capture reads a view from another time zone that has an array literal of instants](relaxed_sql_moves_a_views_array_of_instants.md) |  |
| [An explanation did not hold in PostgreSQL where ordered rows were joined before relaxed SQL numbered them](relaxed_sql_numbers_a_whole_join.md) | Such relaxed SQL is longer. That for an alias has a further join, so it is run on the pinned versions before it is returned. |
| [An explanation did not hold in PostgreSQL where tied rows of a sorted subquery were joined to several partners](relaxed_sql_numbers_rows_too_coarsely.md) | Such a query has one more window, which is partitioned and so is spread over the nodes. Its equal rows are numbered otherwise than before, and than in a capture made before. Each such explanation costs a run of its query. Once the tables are gone that run cannot be made, so the two other differences then go unchecked. |
| [`relaxed_sql` read a namesake that came earlier in the search path](relaxed_sql_reads_a_namesake_in_the_search_path.md) |  |
| [After a table is renamed and replaced, relaxed_sql reads the new one through a function with a quoted body, and lacks the row](relaxed_sql_reads_a_replaced_table_through_a_function.md) | Two more bindings for each explanation with a call. SQL that carries a definition runs here, and not on PostgreSQL; that is now so also for a function that reads the clock. |
| [When a relaxed join's conjuncts moved to WHERE, a bare name came to mean another column](relaxed_sql_rebinds_a_moved_name.md) |  |
| [`relaxed_sql` showed `"as stored"(…)`](relaxed_sql_shows_the_record_of_stored_columns.md) |  |
| [relaxed_sql did not run in PostgreSQL if a sorted branch of a UNION had NULL as a column](relaxed_sql_sorts_by_an_untyped_literal.md) |  |
| [An explanation did not hold in PostgreSQL where relaxed SQL could not name the order of a window's ties](relaxed_sql_still_leaves_ties_open.md) | Such relaxed SQL is longer. A window with `lag` or the like computes a `row_number` too if another follows. Rows that are alike may be paired otherwise with the results of two windows than before. |
| [relaxed_sql is a syntax error on PostgreSQL if the query takes a member of a parameter, as in $rates[tier]](relaxed_sql_with_an_array_parameter_does_not_run.md) |  |
| [A transaction that renames a view brings it back, though it has been dropped meanwhile](rename_brings_back_a_dropped_view.md) |  |
| [After a rename, a named scenario read today's rows under a statement's question](rename_turns_a_named_scenario_to_todays_rows.md) |  |
| [Files that Arrow has partitioned anew are loaded with invented keys](repartitioned_pandas_files_get_invented_keys.md) |  |
| [A MERGE stores 1 for floor(sum) of ten floats of 0.1](repeated_sum_of_floats_is_one_that_postgresql_cannot_give.md) | Each such sum reads its rows once more, and sorts its different terms twice. |
| [Once a column was replaced by another of its name, declared scenarios failed or gave the baseline](replaced_column_refuses_declared_scenarios.md) | That refusal lasts until the capture is refreshed, and goes by the name anywhere in a statement that changes or reads the table. At first it went by all statements, and so refused those about other tables. |
| [A machine that woke after it had been replaced shared its successor's lease, and missed writes](replaced_machine_answers_the_old_way.md) | A node that returns after a reboot, on another disk or from 0.2, while the map still has it as up, waits up to a lease (7 s) before it serves. |
| [An object that was overwritten during its load gave rows of both versions](replaced_object_loads_a_mixture.md) | One optional field in the description of a file that nodes send each other. |
| [A slow CREATE OR REPLACE CAPTURE undoes an acknowledged REFRESH, for a table that the capture pins for a foreign key](replacement_takes_a_linked_table_back_past_a_refresh.md) |  |
| [A change reported a NULL in a `NOT NULL` column where PostgreSQL reports another value's overflow](rerun_checks_not_null_before_other_values.md) |  |
| [A rerun missed an error beside a constant that its scenario had assigned](rerun_folds_an_assigned_constant.md) | Such a rerun reads the column that it overwrites, and tests conditions on it row by row. |
| [A rerun took a parameter's default from the old time zones](rerun_keeps_a_default_of_the_old_time_zone.md) |  |
| [A rerun shows now one and now the other of two equal values](rerun_shows_either_of_two_equal_values.md) | Over an unsorted table they may show another spelling than before. |
| [A node that restarts during a slow commit can take a snapshot without it, just after it was acknowledged](restarted_bystander_misses_an_acknowledged_change.md) |  |
| [A restored cluster answered by time zones that its original had superseded](restore_goes_back_to_superseded_time_zones.md) | One optional field in a backup's record. |
| [A view from a backup of version 0.4 could show another column just after the restore](restored_view_is_read_before_it_is_migrated.md) | A text whose questions crash the migration is refused until it is made again. |
| [`ON UPDATE RESTRICT` lets a key in use go from 1.0 to 1.00](restrict_lets_a_key_change_its_spelling.md) | Two texts for each row whose key of such a type is set, under `RESTRICT`. |
| [A resumed read through a store that ignores ranges loaded its first rows twice](resumed_read_doubles_rows.md) |  |
| [After a `DELETE` that was sent again had been acknowledged, other nodes still showed the row](retried_delete_leaves_other_nodes_stale.md) | None beyond that. |
| [RETURNING shows a value that was not stored](returning_shows_a_value_that_was_not_stored.md) |  |
| [The default of a `date[]` that became a `timestamptz[]` was converted in the zone of the `ALTER`](retyped_arrays_default_is_converted_in_the_alterers_zone.md) |  |
| [After a retyping, CHECK (r IN (n, 1)) over a real takes a row that PostgreSQL refuses, and CHECK (CASE n WHEN 1 …) refuses one that it takes. 0.6 agrees with PostgreSQL](retyped_check_gets_casts_in_a_list_and_a_case.md) | After a change of type the condition is shown in PostgreSQL's longer form. |
| [A retyped `CHECK` still loses two kinds of cast](retyped_check_still_loses_some_casts.md) |  |
| [A change of type gives a `CHECK`'s literal another meaning](retyped_column_changes_its_checks_literals.md) | The constraint is listed with those casts from then on. |
| [A change of type added casts to a `CHECK` that PostgreSQL's lacks](retyping_adds_casts_to_a_check_that_postgresql_lacks.md) |  |
| [A few conjuncts of a change were tested in another order than in PostgreSQL](rewritten_conjunct_has_another_cost.md) |  |
| [A role named `"10"` takes the administrator's place in `has_table_privilege`](role_named_10_takes_the_administrators_place_in_the_catalog.md) |  |
| [Over sorted rows, some groups show another of equal values than PostgreSQL](rollup_and_ordered_aggregates_lose_the_order_of_equal_values.md) | Only such groups over ordered rows fold texts. |
| [After columns were renamed and another dropped, a scenario changed the wrong column](scenario_changes_the_wrong_column_after_renames.md) | `Version` has a new field, `renames`, which 0.2 ignores and loses. Renames that 0.2 made cannot be followed past a dropped or retyped column. |
| [A named scenario that calls label(text) answers by label(varchar) once its own function is dropped](scenario_goes_over_to_the_varchar_overload_of_a_dropped_function.md) |  |
| [With a named scenario first in search_path, a capture answered with its baseline](scenario_in_search_path_gives_the_baseline.md) | One look-up for each schema in a path other than the default. |
| [A named scenario was not listed among the schemas](scenario_is_not_among_the_schemas.md) |  |
| [While a named scenario was being replaced, a node could answer the old way after another had shown the new](scenario_is_read_the_old_way_after_it_was_shown.md) | While a write commits, a statement that looks its name up is resolved twice, and waits for the catalog. One with over 16 questions in its `FROM` does so for any write. Such a rename writes one more manifest for each capture of the table. A view no longer waits for a write to something that it does not read. |
| [A named scenario of 0.2.3 whose column was dropped and added again takes the new column after the upgrade](scenario_of_0_2_takes_a_column_that_was_added_again.md) | A scenario that is older than any `DROP COLUMN` or change of type in its table needs `REFRESH SCENARIO`. One that 0.4 has migrated cannot be told from a sound one any more. |
| [After a table was renamed, its captures answered scenarios on it with the baseline](scenario_on_a_renamed_table_is_ignored.md) | A scenario looks up the current entry of each of its capture's tables. A sweep over a capture with renamed tables goes point by point. |
| [A scenario's `*` had the captured order of columns](scenario_star_has_the_old_order_of_columns.md) | A sweep with such a statement asks its points one by one, as after a rename. |
| [A scenario's `*` kept a dropped last column](scenario_star_keeps_a_dropped_last_column.md) |  |
| [After `ADD COLUMN`, a scenario's `*` left the new column out](scenario_star_leaves_out_an_added_column.md) | Such a statement gets `42703`, since the capture has no values for the column. |
| [A scenario that broke a constraint got a figure](scenario_that_breaks_a_constraint_is_answered.md) | None for a table without constraints, or a statement that sets no constrained column. Scripts that declare constraints have to keep them, or say `NOT ENFORCED`. |
| [In one SELECT under one scenario, two captures of the same query and the table itself give different totals](scenario_with_a_sum_of_floats_differs_between_its_captures.md) | Each term of such a sum is made a decimal, and the last digits may be none that PostgreSQL gives. Statements without a sum of floats pay nothing. Nor does a scenario about one capture. |
| [After one node has shown a new contract, another still answers a scenario that deletes its plan, where PostgreSQL gives 23503](scenarios_constraint_is_checked_on_rows_older_than_another_node_showed.md) | Such a scenario asks the catalog while a linked table is being written. |
| [A capture with REFRESH EVERY stays stale for good after a write to a table that it pins for a foreign key, and judges scenarios by that table's old rows](schedule_ignores_a_table_that_a_foreign_key_joins.md) | A scheduled capture is refreshed after writes to those tables too. |
| [A schedule goes on with a view's former meaning, once that is made again over a new column](schedule_misses_a_view_made_again_over_a_new_column.md) |  |
| [A scheduled capture stayed stale after its table was renamed](scheduled_capture_stays_stale_after_a_rename.md) | A rename alone no longer makes any capture stale. |
| [With two schemas in the path, `fee(1)` calls `a.fee(numeric)`, though `b.fee(integer)` fits exactly](search_path_picks_a_function_by_name_alone.md) | None where only one schema has the name. |
| [With a search path, a `SELECT` finds its names in one snapshot and reads them in the next](search_path_reads_two_snapshots.md) |  |
| [The inner level of a pandas index is lost if its values happen to be evenly spaced](second_level_of_a_pandas_index_is_null_where_its_ids_are_consecutive.md) |  |
| [`SEEK` cut its values to 32 bits](seek_cuts_its_values_to_32_bits.md) | A search across that limit asks its points one by one. A vector whose bounds do not prove a fit is read once more. |
| [`SEEK` kept six digits of a `real`](seek_keeps_six_digits_of_a_real.md) |  |
| [`SEEK` can miss a turn between two values that it tried, and still gives a verdict](seek_misses_a_turn_between_two_values.md) | A target that is out of reach takes up to a minute, or 3 s where the range is given up. Whether it is depends on the pace of the tries, so a busy cluster may say `not_found` where an idle one says `unreachable`. |
| [`SEEK` named neither neighbour of the crossing](seek_names_neither_neighbour.md) |  |
| [SEEK and SWEEP went by whole numbers if the input went into an INSERT or into a table that was asked directly](seek_takes_whole_steps.md) |  |
| [`SERIALIZABLE` forgets the check of a write that a later write undid](serializable_forgets_the_check_of_a_write_that_another_undid.md) | More `40001` under `SERIALIZABLE` for transactions that write one table twice. |
| [`SERIALIZABLE` forgot the rows that a constraint had read](serializable_forgets_what_a_constraint_has_read.md) | More `40001` for transactions that roll back to a savepoint. A write that a later one undoes was [forgotten for longer](serializable_forgets_the_check_of_a_write_that_another_undid.md). |
| [`SERIALIZABLE` missed a change of the constraints that it had read](serializable_ignores_changed_constraints.md) | A serializable writer that has looked a table up gets `40001` if that gains or loses a constraint, or a child. |
| [`SERIALIZABLE` commits although a system view that it read has changed](serializable_ignores_system_views.md) | More `40001` under `SERIALIZABLE`. Other commits wait for the two steps of one that has listed names. Serializable commits that looked up the same schema take turns. A block's snapshot is now also taken by `whatif.captures`. |
| [`SERIALIZABLE` commits although a view or a named scenario that it read has been replaced](serializable_ignores_views_and_scenarios.md) |  |
| [Two SERIALIZABLE transactions both commit, though each INSERT's scenario read the table that the other has added to](serializable_insert_forgets_what_its_scenario_read.md) | One of two such transactions gets `40001`. |
| [A `SERIALIZABLE` writer commits the value of a function, though an overload that fits better was made meanwhile](serializable_misses_a_function_that_was_made_meanwhile.md) | The commit of such a transaction is decided again if any name changes at that instant, as it is after a listing. Only a changed overload makes it fail. |
| [`SERIALIZABLE` overlooks a change to the grants or comments of a table that it has read](serializable_misses_changed_grants.md) | A serializable writer gets `40001` beside a `GRANT` on a table that it has read. |
| [The rows that a recursion's step makes of a list or a series come sorted by value](series_in_a_recursive_step_loses_its_order.md) | Where its order shows, such a recursion sorts each round, runs on one node, and is run whole under a scenario. |
| [After set_config('TimeZone', …), as Django sends it, a driver goes on showing instants in the former zone, and so on another day](set_config_does_not_tell_the_driver_its_zone.md) | Nine look-ups a statement. Not measured. |
| [`set_config` gives its argument back, and not the setting's value](set_config_gives_its_argument_back.md) |  |
| [`set_config(name, NULL, …)` succeeds and does nothing](set_config_to_null_keeps_the_scenario.md) |  |
| [After SET scenario, INSERT … SELECT from a capture stored the baseline](set_scenario_is_ignored_by_writes.md) |  |
| [`COMPARE SHAPLEY` asked a statement's question only once](shapley_asks_a_statements_question_once.md) | The question of the nth statement runs up to 2ⁿ⁻¹ times. One that `what_if()`'s string has too, word for word, is refused as standing under two scenarios. |
| [A scenario's date parameter was a day early, if it also met a `timestamptz`](shared_date_parameter_moves_back_a_day.md) | One binary value cannot carry both a day and the client's zone. So a `timestamptz` column then meets midnight in UTC, or a `date` column an instant, where a driver would send PostgreSQL two values. Use two parameters. A `7.0` that is shared by an `integer` and a `numeric` gets `22P02`, as it does in text. |
| [A spreadsheet's last line of totals is loaded as a row under INFER, and every sum is doubled](sheets_total_doubles_every_sum.md) | Under `INFER`, four columns of text are searched for labels in each file's first 1,048,576 rows. |
| [A sheet's line of totals was loaded as a row, and nothing said so](sheets_total_is_loaded_as_a_row.md) | The numbers of each text's first 1,048,576 rows are added up. |
| [A CSV without a header that lacks its last column, under a folder such as month=3, is loaded with its fields in the wrong columns. 0.6 gives 22P04](short_file_under_a_folder_is_shifted_into_other_columns.md) |  |
| [A division by zero in the 70th materialised WITH query is not raised, though that of the 10th is](side_checks_after_the_64th_are_dropped.md) | A query with many materialised parts that can fail takes longer to plan. |
| [While one lake does not answer, `/metrics` has no capture's lag](silent_lake_hides_every_captures_lag.md) | A scrape takes 3 s while a lake is silent. |
| [`SKIP` counted a stray CR as a line, and loaded the header](skip_counts_a_stray_cr_and_loads_the_header.md) |  |
| [A slow backup sets the time of the latest backup back](slow_backup_sets_the_last_backups_time_back.md) |  |
| [Some rare spellings were misread or refused](small_misreadings.md) |  |
| [A few rare inputs were stored otherwise than in PostgreSQL](small_misreadings_of_loads.md) | An array that is sent as text is read once more. |
| [Several rare spellings were misread or wrongly refused](small_misreadings_of_sql.md) |  |
| [A snapshot that was taken in doubt found a table, and yet said that there was none](snapshot_in_doubt_contradicts_itself.md) |  |
| [An `ORDER BY` sorts the members of a set in its own select list by value](sort_shuffles_the_members_of_a_select_lists_set.md) | One more window over the rows that have the lists. Earlier captures of such queries are in doubt. |
| [A LIMIT in a subquery took the wrong rows of a sorted capture](sorted_capture_loses_its_order_in_a_subquery.md) | A `SELECT` that filters or joins a sorted capture now sorts its result, as one over a view does. |
| [sources() gave both of two identical rows where a LIMIT was over a join or under an aggregate](sources_gives_both_twins_over_a_join.md) | For such a query, if there are twins, `sources()` sorts the traced table by all its columns, once for each time that it reads it. |
| [sources() gave both of two identical rows under LIMIT 1](sources_gives_both_twins_under_a_limit.md) |  |
| [With a correlated subquery, sources() returned other rows of the outer table](sources_gives_rows_that_fed_nothing.md) |  |
| [`sources()` leaves out the rows that reach a cell through a window's frame](sources_leave_out_a_windows_frame.md) | Several more sorts for each frame: of the partitions that the condition names, or else of all. They grow as a sort does, and not with the frames' widths. |
| [Under OR, sources() returned every row of an IN's subquery, and rows for a NOT EXISTS](sources_of_a_membership_test.md) |  |
| [Spark's 0001-01-01 was loaded as 30 December 1 BC](spark_legacy_dates_are_two_days_out.md) |  |
| [Spark's quotes in CSV, and its intervals in Parquet, are misread in silence](sparks_csv_and_intervals_are_misread.md) | PostgreSQL loads such a field, without its quotes, and we do not. Spark's doubled backslash in a field without a quote still needs `ESCAPE`, since nothing tells it from two. |
| [Spark's CSV loses rows where values end in a quote](sparks_csv_loses_rows_that_end_in_a_quote.md) |  |
| [The error of a stable constant was missed where PostgreSQL computes it without a row](stable_constant_error_is_missed_without_rows.md) | A few more queries fail without a row where PostgreSQL answers, as they did in 0.2.2: 5 of 900 that were aimed at this. |
| [`whatif.captures` called a capture fresh that the same transaction read stale](stale_is_not_of_the_snapshot.md) | A transaction that is open lists a capture that commits later as `running`. At first it did not list it at all, so one that it had seen running vanished. |
| [A `*` of the table that a statement changes had the captured places](star_of_the_changed_table_has_the_captured_places.md) |  |
| [A time zone in the start-up packet is ignored](start_up_time_zone_is_ignored.md) | Other clients that ask for a zone get `0A000`. |
| [A statement that begins just as a `RESTORE` commits has the old time zones](statement_that_meets_a_restore_has_the_old_time_zones.md) | A look into memory for each name. |
| [A statement's error is lost beside a sweep that has no points](statements_error_is_lost_beside_a_sweep_without_points.md) | A sweep without points fails on a faulty scenario also where it stands alone. |
| [A statement's question computed in a column's type of today](statements_question_computes_in_todays_type.md) |  |
| [A stored range's literal is read in its reader's time zone](stored_range_literal_takes_its_readers_zone.md) |  |
| [After ADD COLUMN, a view over a question loses every key of `to_jsonb(t)` that its text does not spell, so a sum of 30 becomes NULL](stored_whole_row_is_garbled_by_a_new_column.md) | The written-out text of an altered table lists all its former columns. |
| [A STRICT function of a set gives its rows sorted by value, whatever its ORDER BY says](strict_function_loses_its_order_by.md) | A sort where the order shows. |
| [Beside a percentile, `string_agg` over sorted rows takes the percentile's order](string_agg_takes_the_order_of_a_percentile.md) | None. An older capture of this shape [is put in doubt](upgrade_trusts_a_string_agg_in_a_percentiles_order.md). |
| [A long word in a string is cut to 63 bytes, if the string is given to a user's function named `trace` or `answer`](string_of_a_function_named_trace_is_cut.md) | The statement is parsed again only if one of its strings has a long word. |
| [A correlated subquery or a function in a recursion's step makes all its rounds, the seed too, come sorted by value](subquery_in_a_recursive_step_loses_the_seeds_order.md) | The seed's keys are carried, where the order shows. |
| [A subquery inside FROM failed on a row that the outer query drops](subquery_in_from_fails_on_a_row_dropped_later.md) | Only in a second try, which tests those conditions twice. |
| [A key that holds another key's subquery was NULL in its own subtotals](subquery_key_inside_another_key.md) | A capture that was made of such a query before has to be refreshed. [Rarer forms still differ](key_that_is_shown_twice_has_other_subtotals.md). |
| [A key with a subquery that two grouping sets list was NULL in one](subquery_key_listed_twice.md) | A capture that was made of such a query before has to be refreshed. |
| [A subquery's column that only a reloaded table has was read from the table around it](subquery_of_a_reloaded_table_reads_the_outer_one.md) |  |
| [On `pg_catalog`, a correlated subquery in a select list was null, and so was every default](subquery_on_pg_catalog_is_null.md) | A correlated subquery that DataFusion cannot plan even so, as one with a `LIMIT`, gets `0A000` where it gave null. |
| [A subquery that no row asked for raised an error](subquery_that_no_row_asks_for_fails.md) | Such a statement holds back its first 100,000 rows, and one that truly fails runs twice: under a scenario, the second time as a rerun, whatever `undeclared` says. If the capture's tables are gone, or the error comes after those rows, it stands. |
| [In a function's body, `$1` reads a subquery's column in the place of the argument: 44 becomes 40](subquerys_column_hides_a_numbered_parameter.md) | A body cannot name a table's column `"$1"` without the table's name before it. |
| [json_agg(s) or to_jsonb(s) of a subquery that has a LEFT JOIN gives null for each row without a partner](subquerys_row_is_null_if_its_left_join_misses.md) | None. The column is pruned unless a whole row reads it. |
| [`substr(text, $1)` with 3 looked for the pattern "3"](substr_takes_a_number_for_a_pattern.md) |  |
| [A node whose machine had been suspended woke with a lease that seemed valid](suspended_machine_answers_the_old_way.md) | A forward jump of the wall clock costs one heartbeat. |
| [After a table was reloaded by a swap of names, a named scenario gave the baseline](swapped_table_gives_the_baseline.md) | Optional fields in every entry. For a name that a table took later, see [`late_name_is_lost_with_its_table`](late_name_is_lost_with_its_table.md). |
| [A sweep over a range of keys gave hundreds of notices, and a statement's question repeated earlier ones](sweep_and_statements_question_repeat_notices.md) |  |
| [A sweep described a parameter as an integer if one of its points was one](sweep_describes_a_parameter_by_its_one_whole_point.md) |  |
| [A sweep computes with a whole `numeric` parameter as an integer](sweep_divides_a_whole_numeric_parameter_as_an_integer.md) | Such a sweep is bound once more. The type depends on all points: `$1 / $f` at the point 2 is a fraction if another point is 1.5. A cast says which is meant. |
| [A sweep of many points gave no notice of a mistyped number](sweep_gives_no_notice_of_a_mistyped_number.md) | The scenario is bound once more for each of those. No validation query is run for them. |
| [A sweep computed with a quoted time, and labelled the point without it](sweep_labels_a_quoted_time_as_a_date.md) |  |
| [A sweep's point differed from its scenario, if a question read a capture and its table](sweep_point_differs_when_a_question_asks_a_capture.md) |  |
| [A sweep over the places of round() rounded every point's result to those of the first](sweep_rounds_to_its_first_point.md) |  |
| [A sweep's axis and a statement's question read a captured table as it was today](sweeps_axis_reads_todays_table.md) | Such a query cannot read a column that is newer than the capture, nor a lake's files that are gone. |
| [A sweep's input did not set a parameter of a capture in a question](swept_parameter_misses_a_question_in_from.md) | A sweep resolves each of its questions once more, before its first point. |
| [After `40003` the system views said that a load had not happened, and it took effect later](system_views_do_not_tell_after_40003.md) | A new column. The view takes a heartbeat. |
| [After `40003`, a transaction's writes to temporary tables were undone while its others took effect](temporary_half_of_a_commit_in_doubt.md) | The client has to connect again and make its temporary tables anew, even if the commit turns out to have failed. |
| [Another session retypes a column under a temporary view, whose `a / b` then gives 0.5 for 0](temporary_view_changes_under_another_sessions_ddl.md) | None. The types are not stored. |
| [A purge whose session was terminated gave an error that says that nothing was written](terminated_purge_hides_its_effect.md) |  |
| [A prepared statement's `text` parameter took the new type of the column beside it](text_parameter_is_typed_afresh.md) |  |
| [The text `whatif.fence` became NULL](text_that_spells_a_fences_mark_becomes_null.md) |  |
| [After the upgrade, scenarios and defaults of 0.6 still change their function, and a body in a string gets 42725](texts_of_0_6_go_over_to_a_later_overload.md) | The upgrade commits each stored text twice, and binds those views and functions that have calls. |
| [A `character` parameter, a `regclass` and a default were shown otherwise than in PostgreSQL](three_small_wrong_values.md) | A padded `character` that reaches those places through a choice or a subquery, or goes into a new table, gets `0A000`. |
| [A scenario that changes nothing gives another median than the capture itself: 3.00 for 3](tie_of_equal_values_changes_with_the_way_it_is_answered.md) | One more key for each column of plain `numeric`, a float, an interval or `jsonb` that such an order has. Earlier captures stay trusted, and take the rule at their next refresh. |
| [`20260301-10:30:00` was loaded as midnight](time_after_a_hyphen_is_dropped.md) |  |
| [A time or an interval that was made a text on `pg_catalog` was misspelt](time_as_text_on_pg_catalog_is_misspelt.md) |  |
| [`AT TIME ZONE` on `pg_catalog` gave the time in UTC](time_zone_on_pg_catalog_is_passed_over.md) | That refusal, also of a `timestamp` constant, which was answered rightly. With `'UTC'` the type stayed `timestamptz` until [a later fix](pg_catalog_keeps_some_of_datafusions_ways.md). |
| [A `timestamp` on `pg_catalog` was shown as a `timestamptz`](timestamp_on_pg_catalog_gets_a_zone.md) | One more relation is derived when the listing changes. |
| [jsonb_to_record gives rows though a field is bad: under a LIMIT, on the right of a left join, and in a recursion's step](to_record_is_unchecked_under_a_limit_or_in_a_step.md) | A check in a step runs the recursion once more. A step that groups, ranks or limits its last round, or reads an outer row, is still not searched. |
| [`json_to_recordset` raises no error for a field that the query does not read](to_recordset_skips_values_that_fail.md) | The fields are converted once more, unless the answer converts them all and the call reads no other table. As all side checks do, it errs towards raising nothing where a `LIMIT` may stop the table that the call reads, and in the step of a recursion. |
| [COPY … INFER loads a line that says Total and has the exact sum, with no error or notice, if a line such as Average follows](total_above_an_average_still_doubles_every_sum.md) | Under `INFER`, a file's first 1,048,576 rows are added up one by one. |
| [A what-if's count or sum over no matching rows gave no row at all](total_over_no_rows_has_no_row.md) |  |
| [`trace()` beside an accepted capture mixed two editions of a time zone](trace_beside_an_accepted_capture_mixes_two_editions.md) | That statement is refused until the capture is refreshed. |
| [`trace()` found no rows for a key that the join casts to `real`](trace_carries_a_key_past_a_cast_that_rounds.md) |  |
| [`trace()` carried only some keys across a join](trace_carries_only_some_keys_across_a_join.md) |  |
| [`trace()` found no rows for a row whose key was a number's text](trace_compares_a_keys_text_with_the_other_sides_spelling.md) |  |
| [`trace()` did not carry a key to a side of another type](trace_does_not_carry_a_key_of_another_type.md) | A key that fails on some row is not carried, which the trace finds out by a first try. |
| [`trace()` says that a filter drops nothing, if the column asked about comes from a subquery that looks up a range](trace_hides_drops_before_a_correlated_lookup.md) |  |
| [`trace()` hid the rows whose partner a view had dropped](trace_hides_rows_whose_partner_a_view_drops.md) | Such a join reads its left rows twice. |
| [`trace()` hid what a filter in `ON` dropped](trace_hides_what_a_filter_in_on_drops.md) |  |
| [`trace()` lost a missing group whose key was a float or a plain numeric](trace_loses_a_missing_group_of_floats.md) |  |
| [trace() has no row for an inner join to unnest or jsonb_array_elements, though that drops the rows with empty lists and repeats the others](trace_omits_a_join_to_a_list.md) | A trace groups the rows by their lists first. |
| [`trace()` said that a join dropped rows that have a partner](trace_says_that_a_join_drops_rows_that_have_a_partner.md) | The right side of such a join is read twice more. |
| [A long name was not found among `COMPARE`'s columns, nor in `pg_catalog`](truncated_name_is_not_found.md) | `COMPARE`'s columns for a name of 62 or 63 bytes are truncated alike, and get `42702` if a query around it names one. |
| [A question in a sweep's `SELECT` was rounded to the types of its twin in the axis](twin_question_takes_the_types_of_the_one_in_the_axis.md) |  |
| [Two processes of one address could both hold its lease](twin_takes_over_within_a_heartbeat.md) |  |
| [A scenario that breaks a foreign key gets figures, if the SELECT reads one capture of the child and another of the parent](two_captures_skip_the_foreign_key_between_them.md) | The query of the check that was skipped. |
| [Two images from when the cluster had three nodes answer without an acknowledged load](two_images_from_before_the_cluster_grew.md) | On three or four nodes, a power cut that ruins a voter's disk takes `whatif cluster recover`. |
| [Two old images of disks and a laggard answer without an acknowledged load while the other two voters are away](two_old_images_answer_the_old_way.md) | An operator's step, if a voter does not come through a power cut. |
| [A scenario that changed nothing changed the answer of a query with two windows](two_windows_break_ties_apart.md) | Further sort keys for each window after the first. |
| [After RENAME COLUMN, `to_jsonb(t)` in a typed scenario has the old key, unless the new name happens to be elsewhere in the statement](typed_whole_row_has_a_columns_former_name.md) | A statement that writes a former name still has that key in its whole rows. |
| [Once a capture's tables were dropped, a subquery that no row asked for raised its error under a scenario](unasked_subquery_fails_without_its_tables.md) | A scenario or a relaxed query that truly fails, in a capture with a subquery that can, runs twice. |
| [The files of a failed Databricks job were loaded](uncommitted_databricks_files_are_loaded.md) |  |
| [The members of a table's array or JSON list come out sorted by value, and not in their own order](unnest_loses_the_order_of_its_array.md) | Where such an order shows, one more window over the rows that have the lists, and a digest of each list. |
| [A capture that a purge could not refresh forgets that its table was renamed](unpurged_capture_forgets_a_rename.md) | A question to a capture whose table was dropped looks through the catalog's entries, once for each such table. On five busy nodes with four dropped tables, the median went from 0.8 to 2 ms, and with 950 tables from 1–3 to 6–16 ms, or 20 during commits. With two nodes paused just after a large commit, a first answer took 1.1 s in place of under 10 ms. |
| [A marker that could not be looked at was taken for absent](unreadable_marker_brings_replaced_rows_back.md) |  |
| [A JSON load fills a column with its default and says nothing of it, if the objects have ten keys that the table does not want](unused_json_keys_crowd_out_the_notice_of_an_empty_column.md) |  |
| [The upgrade from 0.5 turns a right scenario over sorted rows into a wrong one](upgrade_changes_a_right_scenario_over_sorted_rows.md) | Those captures are rerun until their next refresh. |
| [After the upgrade from 0.4, a view of a `COMPARE` shows the difference under the baseline's name](upgrade_from_0_4_shifts_a_compare_views_columns.md) |  |
| [After the upgrade, a capture was rerun over a lake's pin that was as wrong as its terms](upgrade_reruns_a_misread_iceberg_snapshot.md) | A right capture of an Iceberg folder or a Delta table gets `WI001` too, until it is refreshed or accepted. |
| [The upgrade from 0.4 shifts the columns of a `COMPARE` whose capture has a namesake in another schema](upgrade_shifts_a_compare_whose_capture_has_a_namesake.md) |  |
| [The upgrade shifted a list of names inside the string of `answer()`](upgrade_shifts_a_list_of_names_inside_a_string.md) |  |
| [After the upgrade, a view that names the columns of a `COMPARE` shows the difference under the name of the baseline](upgrade_shifts_the_columns_of_a_compare_view.md) | Such a view is described once more for each statement. The migration cannot bind, so it also refuses a view whose keys are all texts. |
| [The upgrade shifted a list of names over a `COMPARE` in a statement of `what_if()`'s string](upgrade_still_shifts_a_list_of_names_in_a_calls_statement.md) |  |
| [The upgrade from 0.4 still shifts some lists of names over a `COMPARE`](upgrade_still_shifts_a_list_of_names_over_a_compare.md) |  |
| [The upgrade gives a view over `what_if()` in a schema the columns of a namesake in `public`](upgrade_swaps_the_columns_of_a_view_over_what_if_in_a_schema.md) | An older call with such namesakes goes by the columns of each use, until its view is made again. |
| [An upgrade trusted a capture that 0.4 had bound wrongly](upgrade_trusts_a_capture_that_0_4_planned_otherwise.md) | A migration binds each capture once, and one that differs twice. |
| [After the upgrade, a capture was rerun over instants that 0.4 had taken for local clocks](upgrade_trusts_a_pin_with_misread_timestamps.md) |  |
| [The upgrade trusts a capture whose `string_agg` has a percentile's order](upgrade_trusts_a_string_agg_in_a_percentiles_order.md) | Such a capture over rows without an order is in doubt too, though any order was right for it. |
| [An upload lost rows, quotes and digits](upload_is_typed_and_loaded_by_two_readers.md) | The page reads a file twice, and its libraries are 87 kB larger. A file that is not in UTF-8 or UTF-16 is refused, where its `COPY` could be given an `ENCODING`. |
| [An upload read `1.250` as one and a quarter, and `2,50` as two fields](upload_misreads_decimal_commas.md) |  |
| [An upload without a header changed its first row](upload_without_a_header_changes_its_first_row.md) |  |
| [Uploaded prices rounded a scenario's values](uploaded_prices_round_a_scenario.md) | A column shows each value with the places that the file gave it. |
| [INSERT … VALUES … ON CONFLICT DO UPDATE … RETURNING gives its rows in another order than VALUES, and in a different one from run to run](upsert_returns_its_rows_out_of_order.md) | A sort of the returned rows. |
| [ON CONFLICT stores the later of two listed rows](upsert_takes_listed_rows_out_of_order.md) | That sort. |
| [A user's function hides `array_agg`, `jsonb_each` and their kin](users_function_takes_the_name_of_a_built_in.md) |  |
| [After `40003` a change to a user, or probably to a view, can take effect though the system views showed no sign of it](users_view_does_not_tell_after_40003.md) | A new view, and a new column. One more transaction of the catalog for a commit of several names, and two for a change to a user. A query on `pg_roles` takes a heartbeat, and so is refused without the catalog. |
| [USING pads a character that PostgreSQL does not](using_pads_a_character_that_postgresql_does_not.md) |  |
| [The merged column of JOIN USING showed 1 where PostgreSQL shows 1.00](using_shows_the_other_sides_digits.md) |  |
| [A function's `varchar` is compared with a `character` as a `text`](varchar_function_beside_a_character_counts_its_spaces.md) | A function of 0.6 is still refused such a value, until it is made again. |
| [A view's `fee(1)` goes over to fee(integer, integer), which it calls elsewhere, once that is given a default](view_changes_its_overload_when_another_gains_a_default.md) | One more binding when a text with overloads is stored. A named scenario of 0.6 gets the record only by `REFRESH SCENARIO`. |
| [A view did not keep the columns that a question in its `FROM` read](view_does_not_bind_its_question.md) | An optional field in a view's record, which a view of an earlier version lacks. A view whose question has a `*` gets `42703` once a column of anything that the question reads is dropped or renamed, even one that it does not use. |
| [A change to a reloaded table gave a capture's baseline if it read a view of the old one](view_in_a_subquery_lifts_a_refusal.md) | One that changes the new table and itself reads the old is refused too. |
| [A capture seems current after a column is renamed into a remade view's `NATURAL JOIN`](view_made_again_after_a_rename_keeps_a_schedule_on_the_old_join.md) | Listing a capture over views writes them out. Where that gives another text than it has, it is bound twice. |
| [A view read other columns once its capture had been replaced](view_misreads_a_replaced_capture.md) | An optional field in a view's record. A view that an earlier version made lacks it until it is made again. |
| [A view that makes JSON of a table's whole row keeps the columns and names of the day when it was made](view_of_a_whole_row_keeps_its_former_keys.md) | As there. |
| [A view with a list of names over `answer()` shows another column after renames](view_of_answer_follows_names_through_a_rename.md) | Reading such a view looks up those tables once more. |
| [A view of `answer()`, or of `what_if()` in rarer spellings, swaps columns once its capture is replaced](view_of_answer_or_dollar_quoted_what_if_still_swaps_columns.md) |  |
| [A view of `what_if()` shows one column under another's name once its capture is replaced](view_of_what_if_swaps_columns_when_its_capture_is_replaced.md) |  |
| [A function in the string of `what_if()` in a view goes over to a later overload](view_over_what_if_takes_a_later_overload.md) | That refusal. `sources` has no form without strings, but its string may name a scenario that calls the function. |
| [Under `DMY`, a view that casts `'01/04/2026'` gives 4 January](view_reads_the_month_first_under_dmy.md) | Under `DMY`, a view over texts that do have the month first is refused too. |
| [A view of `COMPARE STEPWISE` shows a statement with one space more](view_shows_a_statement_with_another_space.md) |  |
| [A view with a list of names over `TABLE what_if(…)` swaps its columns](view_with_names_over_table_what_if_swaps_columns.md) |  |
| [After a reload, a view's change missed a capture that has the table by an earlier name](views_change_misses_a_renamed_capture.md) | That holds for any such view of several relations, whether or not it reads that capture. |
| [A view's `INSERT` without a list filled other columns after a reload](views_insert_fills_other_columns.md) |  |
| [A view's question gives the baseline after some reloads](views_question_misses_a_reload.md) | Such views have to be made again, or their captures refreshed. The checks go by the view's words, so a word that only looks like the column or the scenario counts too. A scenario that version 0.2 made does not record its tables, and is not checked; nor is one that only another scenario names. [One refusal is still needless](view_is_refused_for_a_table_that_its_scenario_leaves.md), and so is [another](view_is_refused_after_a_rename_and_back.md). [A dropped column lifts the second refusal.](drop_column_lifts_the_views_refusal.md) |
| [After a reload, a swap of columns turns a view's question to the other column](views_question_turns_to_a_swapped_column.md) |  |
| [A view's to_jsonb(p) lacks a column that is added later, and has a renamed one under its old key](views_whole_row_keeps_its_old_columns.md) | As there. |
| [A view of `to_jsonb(t)` lacks a column that is added to t, and keeps a renamed column's old key](views_whole_row_misses_later_columns.md) | As in PostgreSQL, whoever may read such a view sees a column that is added to its table. A capture over the view gets it only by `REFRESH CAPTURE`. |
| [A `VOLATILE` function misses the rows that its statement has changed](volatile_function_misses_its_statements_rows.md) | A function that reads the changed table must say `STABLE`, also where it would make no difference. |
| [Under a filter on a figure, Waterfall lost the rows between a saved scenario's statements](waterfall_loses_filtered_rows_within_a_saved_scenario.md) |  |
| [`what_if()` gave another answer beside a newer capture](what_if_function_changes_beside_a_newer_capture.md) |  |
| [A WHERE over a large capture lost rows when the scenario was answered by a correction](where_hides_a_doubtful_correction.md) | One `CASE` for each corrected value of each group. |
| [WHY NOT gives a false explanation, and a false no_source, for a whole row of a table that is joined with a comma](whole_row_is_not_null_under_a_relaxed_comma_join.md) | None. The upgrade doubts the terms for `WHY NOT` of such a capture, whose questions are then answered by reruns. |
| [`WHY NOT` takes a whole row for an object of nulls where a relaxed join has none](whole_row_is_not_null_under_a_relaxed_join.md) |  |
| [`WHY NOT` counted held rows once for each subtotal](why_not_counts_held_rows_once_for_each_subtotal.md) | That count. |
| [WHY NOT says `no_source` of an account that an inner join to `unnest` drops, though making that join a left one gives the row](why_not_does_not_relax_a_lateral_join.md) | One more switch for each such join. A `no_source` of a query with a last resort reads the pinned tables. |
| [WHY NOT gives a row that no relaxing makes: its JSON has a key "place in item 1", and relaxed_sql is another query than the captured one](why_not_puts_its_row_numbers_into_json.md) | Longer relaxed SQL for such queries. |
| [`WHY NOT` relaxed the `WITH` query of a pinned condition](why_not_relaxes_a_pinned_conditions_with_query.md) | Such a query is not relaxed for its other readers either, since relaxed SQL has it once. |
| [`WHY NOT` relaxed inside a pinned condition](why_not_relaxes_inside_a_pinned_condition.md) | A capture of format 2 with such switches answers `WHY NOT` by reruns until it is refreshed. |
| [WHY NOT says no_source, "even with everything relaxed", of an account that an inner join to its empty list has dropped](why_not_says_no_source_for_an_empty_array.md) | One more switch for each such join. |
| [The `detail` of `WHY NOT` shows the internal form of a call](why_not_shows_a_functions_definition.md) |  |
| [`WHY NOT` suggested a constant that did not help](why_not_suggests_a_constant_that_does_not_help.md) | Fewer suggestions, also under some correlated subqueries. |
| [A change whose `WHERE` widens an integer could succeed where PostgreSQL fails](widened_conjunct_is_tested_too_early.md) |  |
| [After a lake widens a struct's fields, old files' values keep their old types, so one value has two spellings and makes two groups](widened_field_of_a_struct_keeps_its_old_type.md) | Some sound captures over lakes are refreshed once. |
| [A `varchar(2)` default of `'ab   '` stays `'ab'` after the column becomes `text`](widened_varchar_default_loses_its_spaces.md) | Defaults that were cut before stay so. |
| [`width_bucket` differed from PostgreSQL 15 just below the upper bound](width_bucket_differs_near_the_upper_bound.md) | Such a value is now counted as beyond the range, which is PostgreSQL's answer and not the mathematical one. A capture that has stored the old bucket keeps it until it is refreshed. |
| [A parameter without a type got it from a window's keys, and in PostgreSQL from the select list](window_settles_a_parameter_too_early.md) | Such a query, and a change with an untyped parameter that reads other tables, is bound twice. |
| [The workbench answered or saved another scenario than the one on the screen](workbench_answers_other_than_it_shows.md) |  |
| [The workbench lists another table's keys, misses padded keys, cuts arrays off, and loses or doubles uploaded rows](workbench_applies_other_values_than_were_meant.md) | One more query when a capture is opened. A join inside a view is still seen only if it has a foreign key. |
| [Exports had unnamed columns and unmarked subtotals, or only 2,000 rows](workbench_exports_what_it_draws_from.md) | Such an export is a further request. |
| [A workbench lever that was filtered on the empty text changed all rows](workbench_filter_on_empty_string.md) |  |
| [With a filter on a figure, the workbench showed a rise for a price cut](workbench_filters_each_side_by_its_own_figure.md) | Such a filter adds a semi-join to each side, and two requests. |
| [The workbench has some smaller faults](workbench_has_small_faults.md) | While a filter is shown, each new scenario is asked once more, for its values. |
| [A write committed without a report, and a paused server was shown as up](workbench_keeps_silent_about_outcomes.md) |  |
| [A lever was left out when its class was made wider, and a scenario was saved without it](workbench_leaves_out_a_lever.md) |  |
| [After a refresh, a lever read "as is" while its value still applied](workbench_lever_hides_its_value.md) |  |
| [A link showed other figures than its sender saw](workbench_link_keeps_the_readers_filter.md) |  |
| [Under a filter on a figure, Side by side and Tornado showed a rise as the loss of everything](workbench_loses_filtered_rows_in_other_views.md) | Under such a filter, each of a view's scenarios is asked once more. |
| [The workbench made one row of two, if a CSV had Spark's backslash before a quote](workbench_loses_rows_of_sparks_csv.md) |  |
| [The workbench's upload merges the rows of a CSV file whose quotes are not doubled](workbench_merges_rows_at_an_undoubled_quote.md) | A true field of several lines is refused too, unless its quotes are doubled. |
| [The workbench shows differences under "Values of", and a rise from a loss as a negative percentage](workbench_mislabels_figures.md) |  |
| [The waterfall misnumbered statements, and a cell that vanished named none](workbench_misnames_the_statement_at_fault.md) |  |
| [The workbench lost a Parquet file's instants, and a key that was pandas' index](workbench_misreads_parquet_of_pandas.md) | Arrow's INT96 without a zone is proposed as a `timestamptz` too. Its digits are the same. |
| [Sheets, figures and exports were of different versions](workbench_mixes_two_versions.md) | An export asks its view again. |
| [A double click on Run ran an `INSERT` twice](workbench_runs_a_double_click_twice.md) |  |
| [A sheet showed another version's values, and its entries passed to another column](workbench_sheet_shows_another_version.md) | While the capture is stale, a row that feeds no figure has no "now". |
| [The workbench shows figures under a filter whose rows it could not follow](workbench_shows_figures_of_an_unproven_filter.md) |  |
| [The workbench showed a difference of 0, or a total twice over](workbench_shows_no_difference_or_a_double_total.md) | Averages, extremes and aggregates that a join may repeat get no total. |
| [The workbench stored the slot `10:00-11:00` as the instant 21:00](workbench_takes_a_time_slot_for_an_offset.md) |  |
| [The workbench took an integer figure for a key](workbench_takes_an_integer_figure_for_a_key.md) |  |
| [The workbench took a float for a key, and sorted floats as text](workbench_takes_floats_for_keys.md) |  |
| [The workbench took revenue for a key when a year came after it](workbench_takes_revenue_for_a_key.md) |  |
| [The workbench totals a `sum(DISTINCT …)`, and a repeated sum times a `CASE` on itself](workbench_totals_a_distinct_or_a_repeated_sum.md) |  |
| [The workbench added up roots of sums, and a grouping set that was listed twice](workbench_totals_a_root_or_a_doubled_set.md) |  |
| [The workbench added up a sum that was mixed with a ratio or a window](workbench_totals_a_sum_mixed_with_a_ratio.md) |  |
| [One node showed a write, and after that another answered without it](write_vanishes_after_it_was_seen.md) | One more round of messages for each write. A read of a name in the milliseconds of its commit takes a heartbeat, and so waits out an election if the catalog loses its leader just then. A write that meets a dead node takes up to a second longer. |
| [A folder of a local midnight fell on the day before](zoned_partition_falls_on_the_day_before.md) |  |

## Mended: crashes and hangs

| Bug | What the fix costs |
|---|---|
| [A bug in one statement ended its node, or every node](a_panic_in_one_statement_ends_the_node.md) | None. The check under faults now kills a worker in mid-task with `gather::task=return`, since a panic there no longer does. |
| [A sweep crashed if a statement read a column only by its remainder, day or hour](a_sweep_that_reads_a_remainder_crashes.md) |  |
| [While others insert single rows, a transaction that updates the table cannot commit](appends_starve_a_commit.md) | Other writers of those tables wait meanwhile, and for up to 10 s if the reserving node dies. There is a new broadcast, which a node of 0.2 ignores. |
| [A stream of inserts keeps `ALTER TABLE` and `PURGE` from ever committing](appends_starve_an_alter.md) | Other writers of those names wait for such a statement: for about as long as it runs, or two seconds if its node dies. |
| [One `Bind` took a node to many times its memory](bind_passes_memory_limit.md) | A `Bind` of more than 128 bytes opens one more account. That was not measured. |
| [A join's small side was copied for every node, and other statements failed for that memory](broadcast_join_fails_others_for_memory.md) |  |
| [A cached level of a compounded sum took all memory](cached_level_of_compounded_sum_eats_memory.md) | A counter in each copy of an expression. |
| [A statement that was stopped during a shuffle ran on, unseen, on every node](cancelled_shuffle_runs_on.md) | An exchange's request has one more field, which 0.2 ignores. |
| [A capture that followed a write in its message could not be stopped](capture_after_a_write_cannot_be_stopped.md) |  |
| [Six analysts leave a capture under a tenth of a node's time](capture_starves_beside_a_few_analysts.md) | On a full node with bulk work, scenarios lose up to a fifth of their time, in pauses of 10 ms. |
| [A capture over two left joins aborted the node](capture_with_two_left_joins_kills_the_node.md) | The query is planned once for each such question. |
| [Sweeps that crowded each other out waited in a circle](crowded_sweeps_wait_for_each_other.md) | Such queries make more attempts that fail. On a machine that was overloaded too, six of the twelve sweeps then ended within a minute. The others [wait longer](crowded_query_goes_a_minute_without_a_reply.md). |
| [On a lone node, one damaged manifest stops every `DROP` and every listing](damaged_manifest_blocks_every_drop.md) |  |
| [One wrong count in a tiny Parquet file took the node past its memory](damaged_parquet_passes_memory_limit.md) |  |
| [A Delta commit of 600 kB, with lists nested 300,000 deep where a number belongs, aborts the node that reads it](deep_json_in_a_delta_commit_aborts_the_node.md) | One more pass over each commit's bytes. |
| [A Parquet file of 400 kB, whose column is nested 50,000 deep, aborts the node](deeply_nested_parquet_aborts_the_node.md) | One more request for each file of a Delta checkpoint. A file with a column that is nested deeper is refused whole. |
| [Long defaults took a node past its memory limit at one query on `pg_catalog`](defaults_take_pg_catalog_past_memory_limit.md) | Those defaults are not shown whole. |
| [A message of many empty results took a node far past its memory](empty_results_pass_memory_limit.md) |  |
| [Links that keep breaking nest a gather without bound](flapping_link_nests_a_gather_without_bound.md) | At that depth a request is given up when its node falls silent and no other answers, so its work is repeated. |
| [Any function of a range column gets XX000, once the column has a NULL and its values repeat](function_of_a_range_column_with_nulls_panics.md) | One more pass over a vector of few different numbers, where no kernel computes the function. |
| [Two idle connections kept every statement over 8 KiB off their node](idle_clients_stop_long_statements.md) | A long statement is parsed again if its `Bind` or `Execute` has not arrived with its `Parse`. |
| [Eight silent `COPY FROM STDIN` stopped every write on their node](idle_copies_block_all_writes.md) | More than eight loads from slow clients can run at once. They share the same buffers. |
| [One analyst's half-read results made other users' smaller statements fail for memory](idle_cursors_fail_others_for_memory.md) | A query that is crowded out does its work again, and may repeat its notices. One that can never fit hears so up to a minute later on a busy node. |
| [An inner join on a coarse key and a computed one takes time by the square of its rows](inner_join_on_a_computed_key_is_quadratic.md) | Such a join has two copies of each row of a side, if the other side's key can fail. That is in vain where the plain keys were fine enough. Keys that fail are found a row at a time: with five million such rows, none of which had a partner, a join went from 0.11 s to 1.84 s. |
| [A stream of inserts keeps a `REFRESH` of several captures from committing](inserts_keep_a_refresh_from_committing.md) | Others' commits to those tables wait for one attempt. |
| [A window that gave one very long number to every row took the node to many times its memory](large_numeric_in_window_passes_memory_limit.md) |  |
| [`GROUP BY` on a long text took nodes to many times their memory](long_group_key_passes_memory_limit.md) |  |
| [A `MERGE` of wide rows that differ took a node to twice its memory](merge_of_changed_wide_rows_passes_memory_limit.md) | Counting each key column's values once. |
| [Merging small files of text that compresses well took a node far past its memory](merging_small_files_passes_memory_limit.md) | An optional field for each file in a manifest, about 20 bytes. Files that version 0.2 wrote have no size, and are not merged. |
| [An aggregate or a window function in the wrong place before IN killed the node](misplaced_call_before_in_kills_the_node.md) |  |
| [A node whose log is not read stops answering](node_hangs_when_its_log_is_not_read.md) | `kill -9` loses the lines that are queued, but [no statement runs before its own has left](killed_node_loses_lines_queued_for_a_pipe.md). |
| [Many analysts' declared scenarios took nodes past their memory, where the kernel killed them](nodes_die_of_memory_in_a_day_of_scenarios.md) | A node under 1 GiB, or past half of its limit, takes no huge pages. Past three quarters it faults freed pages in again. Processor time against 0.2, as medians of three alternating rounds on one core of a busy machine, with 2 million calls. Other fixes lie between the two programs, and runs of one program differ by up to a half. |
| [One user's connections can take all the memory that sessions may keep](one_user_fills_what_sessions_may_keep.md) | One user's sessions keep at most a sixteenth of a node's memory, where it was an eighth. |
| [Twenty half-read results stopped every query on their node](open_cursors_stop_every_query.md) | The number of open streams is no longer bounded by itself, only their memory. |
| [One statement that is too large, beside two ordinary ones, takes a node of 1,024 MiB past 1,365: the whole machine, by default](others_grow_unchecked_while_a_statement_is_stopped.md) | Beside a statement that is too large, other large ones pause, and may have to start again. A write that cannot gets `53200`. |
| [A sound Parquet file of 100 kB takes a node of 512 MiB to 1.6 GiB or more, after its statement has already been failed with 53200](parquet_lists_take_a_node_far_past_its_memory.md) | The pages of lists, and the dictionaries of texts, are unpacked twice. |
| [A long statement kept a core busy for minutes, and could not be stopped](parsing_cannot_be_stopped.md) |  |
| [A query on `pg_catalog` with many joins or windows, or with a long pattern, outlasted its timeout](pg_catalog_joins_and_patterns_cannot_be_stopped.md) | A higher plan gets `53200`. A pattern with an embedded option such as `(?i)` gets `0A000`, as it does on tables. |
| [A short query on `pg_catalog` is planned for ever, and keeps all others out](pg_catalog_planning_cannot_be_stopped.md) | Such a query gets `53200`. |
| [A query on `pg_catalog` with a large `LIMIT` ends the node](pg_catalog_query_ends_node.md) | Other functions, `unnest` and grouping sets get `0A000` on `pg_catalog`. |
| [`regexp_replace` and `SIMILAR TO` on `pg_catalog` outlast a timeout](pg_catalog_replacement_cannot_be_stopped.md) | On `pg_catalog`, `SIMILAR TO` gets `0A000`, and so do the replacements that are refused on tables, such as those with a quantifier that is not greedy. |
| [A statement's question crashed on the counts of the changes that it took over](question_panics_on_the_counts_of_changes_taken_over.md) |  |
| [`WHERE valid @> DATE '…'` panics, with XX000, if a column of ranges has a NULL and few different values](range_column_with_a_null_panics.md) | One more pass over a vector of few different numbers, where no kernel computes the function. |
| [lower, upper, isempty, @>, && and a cast to text get XX000 on a range column that has NULLs and few different values, such as a contract's term](range_function_crashes_on_a_column_with_nulls.md) | One more pass over a vector of few different numbers, where no kernel computes the function. |
| [An Iceberg manifest, or a list of manifests, of 300 kB whose Avro record holds itself aborts the node that reads it](recursive_avro_manifest_aborts_the_node.md) | A manifest is unpacked twice. |
| [Refused scenarios kept the nodes busy](refused_scenarios_keep_nodes_busy.md) | A scenario that always passes its timeout no longer gets a level. Many new shapes at once get theirs over several rounds. |
| [A regular expression could not be stopped](regular_expression_cannot_be_stopped.md) | Such searches are slower. Groups of a match whose bytes times the pattern's states pass 2²⁸ are refused with `54000`. |
| [A node can be resident above `--memory-mib`](resident_memory_passes_the_limit.md) | A node within about 130 MiB of its limit maps its code again and again, and from then on has about 5,000 more mappings. That was not timed. |
| [A session could make its node hold any amount of memory, a little at a time](session_state_passes_memory_limit.md) | A session keeps at most 1/32 of `--memory-mib` or 8 MiB, and all together an eighth. One user's many connections can fill that eighth, and others then keep only 32 KiB each. |
| [A file that got shorter during its load made `COPY` spin for ever](shortened_file_hangs_the_load.md) |  |
| [While a backup writes to a slow archive, a load from local files waits until it is nearly done](slow_backup_holds_up_loads.md) | Others wait for about a second. The statement that waits keeps its buffers beside theirs. So this goes [for only as many permits as a queue has](stalled_store_lets_all_waiting_loads_in.md), and two backups to a stalled store can still hold up loads. |
| [A one-row `UPDATE` never commits beside a few analysts and three captures, though it is quick beside either](small_write_waits_behind_starved_work.md) | More long statements may each have one job in memory: up to two more every 2 s. |
| [A stall of an object store lets all waiting loads in at once, and they then fail for memory](stalled_store_lets_all_waiting_loads_in.md) | Beyond that, a stalled store holds up others again. |
| [A node ignored a SIGINT or SIGTERM that came just as it began to serve](stop_signal_is_lost_between_two_waits.md) |  |
| [An analyst's tiny captures filled every node's memory for good](stored_captures_pass_memory_limit.md) | A new capture or scenario adds up the sizes of all names. Those that commit at the same moment do not see each other, and a folder that is over the bound already is still read whole. |
| [A `string_agg` over large groups can fill a node's memory](string_agg_of_large_groups_fills_memory.md) | One pass over the views of a column that has both NULLs and long texts. |
| [A few sweeps at once waited a minute for each other, and some failed](sweeps_deadlock_each_other.md) |  |
| [A plain sum over `FROM inv, jsonb_to_recordset(doc)` gets XX000, "the statement's work has crashed"](table_joined_to_a_recordset_crashes.md) |  |
| [A small table that was written under `shrink_thresholds` took a node's memory when it was read](test_setting_lets_an_analyst_exhaust_a_node.md) |  |
| [Very many answers that nobody read took a node far past its memory](unread_answers_pass_memory_limit.md) | Such a client's connection ends without an error message. |
| [A statement stood still, with whatever it held, while its client did not read a notice](unread_notice_halts_its_statement.md) | A client that is behind gets a notice later. |
| [Two rows for a table of 1,500 columns took 1.7 GiB](wide_insert_passes_memory_limit.md) |  |
| [A window keyed by a column of the outer query aborted every node](window_keyed_by_outer_column_kills_every_node.md) | Two more walks over each plan. |
| [`string_agg` as a window function over NULLs could not be stopped](window_string_agg_cannot_be_stopped.md) |  |
| [Nodes went on computing for half a minute for a coordinator that was paused](work_runs_on_for_a_paused_coordinator.md) | An optional field in a task's request, and one in an exchange's order. |

## Mended: access, audit and erasure

| Bug | What the fix costs |
|---|---|
| [Setting a join's key to a constant singles out a row](a_constant_key_singles_out_a_row.md) | Under `ALL`, a reader without the right to `plans` cannot move customers until the owner adds `UPDATE customers SET plan_id`. An owner who writes `SET id` still gives that row away, as with `BY (id)`. |
| [The upgrade gives a demoted administrator her tables back](a_demoted_administrator_gets_her_tables_back.md) | None: no earlier version showed who had made a table. |
| [A purge that was taken over refreshed a capture whose owner had lost the right to its table](a_purge_that_is_taken_over_ignores_owners_rights.md) |  |
| [A scenario that is refused still tells which rows it picked](a_refused_scenario_tells_its_rows.md) |  |
| [A temporary view keeps the rights of a group that its user has left](a_temporary_view_outlasts_a_membership.md) |  |
| [A view shows its hidden rows to whoever can change its filter](a_view_lends_to_whoever_steers_it.md) | A view that joins an answer to a table needs a grant on that table too. |
| [A line that ALTER CAPTURE … ALLOW has added keeps its function's old definition through every REFRESH, so a scope that was narrowed stays wide](added_line_keeps_its_old_function_after_a_refresh.md) | A schedule stops when a scope's function changes, as it does for one in the query. |
| [A line that `ALTER CAPTURE` adds reads its function's literal in the capture's time zone](added_line_reads_its_functions_literal_in_the_captures_zone.md) | A capture of 0.6 with such a line is `stale`. |
| [An administrator's `CREATE OR REPLACE … CLONE` hands a capture to the analyst who took the name](administrators_clone_goes_to_whoever_took_the_name.md) | An administrator who replaces the capture or scenario of her own group now becomes its owner, as she does with any analyst's. |
| [On loopback, a wrong password signed in as the administrator](administrators_password_is_ignored_on_loopback.md) | Each node looks for a file once a second. A session that is opened without a password during an outage waits for the catalog before its first statement. |
| [An analyst can keep every writer from committing](analyst_holds_up_all_writers.md) |  |
| [One analyst can take every connection, and keep the administrator out](analyst_locks_administrator_out.md) | Analysts have three places fewer. |
| [An analyst's capture takes the place of a table in an administrator's statement](analyst_shadows_a_table.md) | `42501` in other schemas, and a hidden name has to be written with its schema. |
| [An analyst with no privilege makes everybody's calls of a function fail, by giving a capture in `public` the function's signature as its name](analysts_capture_hides_a_function.md) | A new table, view, capture or scenario of such a name gets `42939`. Those that exist stay. |
| [An analyst's capture in `public` makes another user's bare table name fail](analysts_capture_makes_a_bare_name_fail.md) | To read an analyst's capture that has a table's name, write its schema. A name that only several analysts' captures have still gets `42P09`. |
| [While the table of a function's body is absent, an analyst's capture of that name decides what a view shows](analysts_capture_stands_in_for_a_functions_table.md) | 0.6 did not record a function's captures. One of its functions whose body is a string, and reads the capture of an analyst who is not its owner, has to be made again. |
| [An analyst's capture still decides what an administrator's scenario gives, unless the absent name was that of a table when it was stored](analysts_capture_stands_in_for_a_scenarios_view.md) | As there. |
| [One analyst's captures filled the disks, whatever her quota](analysts_captures_fill_the_disk.md) | `53400` past that share. Each capture of an analyst's lists the names and asks the nodes for their room, twice. |
| [An analyst's `DROP` could hold up every writer](analysts_commit_reserves_all_names.md) | Beside a steady stream of writes, such a `DROP` of an analyst's can fail with `40001`. |
| [An analyst could turn others' statements away from a table with a long name](analysts_long_name_turns_anothers_statement.md) | A view that an earlier version stored with such an alias, of over 63 bytes, has to be made again, and so has such a capture before it is refreshed. A capture that already has a whole long name or column keeps it until it is dropped. |
| [While an administrator's scenario is absent, any analyst's scenario of that name decides what the administrator's function, view and scenario give](analysts_scenario_stands_in_under_a_function.md) | A scenario that is stacked on another analyst's, which did not exist yet or has changed hands by a drop, needs `REFRESH SCENARIO`. A view with questions is parsed twice more at each reading. |
| [An analyst's scenario decided what an administrator's statement read](analysts_scenario_takes_a_missing_schemas_place.md) | Another analyst's scenario has to be chosen by `SET scenario`, or written as the schema. An analyst can make such a statement fail until the scenario is dropped or the path mended. |
| [Under `SET ROLE`, a session could change its user's password](assumed_role_changes_the_users_password.md) |  |
| [The audit log had only successes for writes whose implicit commit had failed](audit_hides_a_failed_commit.md) | One more line in the log for each such commit. |
| [A table can be read, altered or dropped without its name reaching the audit log](audit_line_does_not_name_the_table.md) |  |
| [The audit line of a `BACKUP` lists no relations](backup_is_logged_without_relations.md) | The line is as long as the list of all names. |
| [The error of a broken view gives its whole text to a user who has no privilege on it](broken_view_tells_anybody_its_text.md) |  |
| [A capture is not `stale` when the function that bounds a line's values has changed](capture_is_not_stale_when_a_function_narrows_its_values.md) | A schedule stops for such a change, as for any other of a function. |
| [A catalog's bearer token, which is all that it takes to sign in, follows a redirect to another path of the host, as behind a shared gateway](catalogs_redirect_passes_the_bearer_token_on.md) | A listed catalog that redirects must be named by the address that it leads to. |
| [A listed SigV4 catalog that redirects has the node's AWS session token sent to a host that the credentials file does not list](catalogs_redirect_passes_the_session_token_on.md) | A listed catalog that redirects must be named by the address that it leads to. |
| [A `CHECK` told a grantee a column that `ALLOW` does not name](check_tells_a_grantee_a_hidden_column.md) | A grantee's `INSERT` under a unique key needs a `BY` that names the key, and her `UPDATE` under a `CHECK` a line for each of its columns. |
| [A clone passes its maker's `capture_budget`](clone_passes_the_capture_budget.md) |  |
| [Under `ALLOW (ALL)`, more forms of a hidden id let a grantee read one customer's fee](coarse_or_second_key_still_singles_out_a_customer.md) | A capture that is granted without its tables needs a line for each change. |
| [A reader of a view got the values that it hides from the bounds of her own copy](copy_of_a_view_shows_a_value_that_it_hides.md) | One more pass over each number that is stored. `DESCRIBE CAPTURE` scans each column that it describes. |
| [A filtered count over a `LIMIT` or a rank singles out a customer](count_over_a_limit_or_rank_singles_out_a_customer.md) |  |
| [Other users of the machine can read the data folder](data_folder_is_readable_by_all.md) | A backup must run as the folder's owner. |
| [`PURGE` succeeds though a node that was retired while dead still has the rows](dead_nodes_disk_keeps_purged_rows.md) | A purge has every node send two heartbeats. On a large cluster it succeeds only when all dead nodes have been retired and vouched for. |
| [A demoted administrator can still commit a `DROP TABLE`](demoted_administrator_commits_writes.md) |  |
| [A demoted administrator could still make herself another account](demoted_administrator_creates_a_user.md) | One more read of the catalog for such a change, unless `whatif` makes it. |
| [A demoted administrator's open cursor goes on giving rows](demoted_administrators_cursor_goes_on.md) | A query of any administrator but `whatif` looks its user up twice a second, and so needs the catalog as an analyst's does. |
| [An administrator who was demoted during her commit still dropped a table](demotion_lands_between_check_and_swap.md) | One more condition in a swap. Any change to a user has her commits decided again. |
| [`DESCRIBE CAPTURE` shows a grantee the bodies of a line's function and of its overloads](describe_capture_shows_a_forbidden_overload.md) |  |
| [A user without EXECUTE gets a function's result in the error of preparing `SELECT salt()::integer`, as any driver does before it runs a statement](describing_computes_a_forbidden_function.md) | `42501` comes when the statement is described. PostgreSQL gives it when the statement is run. |
| [After a revocation, an open connection still computes a function by describing a call](describing_computes_a_function_after_its_role_is_revoked.md) | None to speak of. |
| [A `REVOKE` stops neither an open cursor nor an uncommitted write, if the table is dropped afterwards](drop_undoes_a_revoke_for_cursors_and_commits.md) | Work on a dropped table gets `42501` if its node had no lease at the drop, or has heard of 4 MiB of drops since. |
| [An analyst filled the disk with captures that she had dropped](dropped_captures_fill_the_disk.md) | On a disk that is nearly full, a capture can [wait for a few seconds](capture_is_refused_just_after_a_drop.md) after another was dropped. Each capture of an analyst's reads the manifests that are superseded. |
| [A user who had been dropped came back after a voter had stalled](dropped_user_comes_back.md) | One more transaction for each change of a user. |
| [A spreadsheet parts an exported text at a semicolon or tab, and runs the rest as a formula](export_runs_a_formula_after_a_semicolon.md) | The tests need LibreOffice. A program that reads an export must pass over the mark, as `COPY` and pandas do. |
| [A dropped user's failed captures are listed for a later user of her name](failed_capture_is_shown_to_a_namesake.md) |  |
| [`ALLOW (SCENARIO name)` lifted a parameter's limit for a value that fails](failing_setting_lifts_a_parameters_limit.md) |  |
| [A user without the table reads a chosen customer's total, if his id is a float, has a scale, or orders a window](float_key_or_window_order_singles_out_a_customer.md) | Under `ALL`, such a user can no longer set a fee that is carried along in a hidden `GROUP BY`, until the owner adds a line that names it. |
| [A foreign key told a reader the keys in a table that she may not read](foreign_key_tells_a_hidden_tables_keys.md) | To suppose that a parent's rows go takes `SELECT` on its children, or a line of `ALLOW` that names their key. |
| [After a REVOKE on a parent, a capture's owner still learns which keys it has, from 23503, if her capture also reads that table](foreign_key_tells_a_revoked_parents_keys.md) | A grantee's scenario that sets a foreign key is refused too, while the capture's owner may not read the parent. |
| [After a REVOKE, a user still reads every column of the table, through a function and a view of her own beside a view that she was granted](function_over_a_view_outlives_a_revoke.md) | One more parse of a statement to which something is lent. |
| [A grant option can be given back to its grantor](grant_option_goes_back_to_its_grantor.md) |  |
| [A grantee reads any one salary, if the capture pairs rows by `NOT (t.id - s.id)::boolean`](grantee_picks_a_hidden_row_by_a_cast_to_boolean.md) |  |
| [A grantee reads any one salary, if the capture looks it up with `->>` in a `jsonb_object_agg` of the hidden table](grantee_picks_a_hidden_row_by_a_lookup.md) | Under `ALL`, a grantee can no longer set a column that meets a hidden table's in a function such as `greatest`. A line that names the column allows it. |
| [A grantee reads any one salary, if the capture pairs rows by an order (nearest, or as of), by a rank made of count(*), or by a test above an aggregate or a union](grantee_still_picks_a_hidden_row_by_an_order_or_a_count.md) | Under `ALL`, a grantee can no longer set a price if the capture has `HAVING` or `ORDER BY … LIMIT` on a sum of that price times a hidden quantity, or `round(minutes * rate, 2) * discount`. A line that names the column allows it. An average of a product, which was refused, is now allowed. |
| [A held cursor on a `COMPARE` or a `SWEEP` keeps the purged rows of every table on the disks](held_cursor_keeps_every_purged_file.md) | Those rows must fit the memory for results, and their errors come at `DECLARE`. |
| [A held cursor keeps purged rows on the disk that its own transaction had deleted before it](held_cursor_keeps_purged_rows_that_it_never_saw.md) | Such a `DECLARE` writes lists. A cursor that reads only earlier files now needs a manifest too. |
| [A grantee may set an id that is compared with its minimum without `=`](id_compared_without_an_equals_sign_singles_out_a_customer.md) |  |
| [`CREATE TABLE IF NOT EXISTS` settled for an analyst's capture](if_not_exists_settles_for_an_analysts_capture.md) | PostgreSQL skips whoever owns the relation. |
| [Errors told the names behind a link that leaves an `--import-folder`, and a link could be swapped after the check](import_folder_tells_of_links_that_leave_it.md) |  |
| [Under `ALLOW (ALL)`, a user without the table reads a chosen customer's total, if the capture groups by customer](inserted_group_key_singles_out_a_customer.md) | Under `ALL`, such a user can no longer insert into that table or set such a key, until the owner adds a line for it. |
| [A key that is compared with its own maximum or mean singles out a customer](key_compared_with_its_own_maximum_singles_out_a_customer.md) |  |
| [A key that is shown only for large groups singles out a customer](key_shown_only_for_large_groups_singles_out_a_customer.md) |  |
| [Under `ALL`, a grantee chooses a join's key if it reaches the hidden table through a third](key_through_a_third_table_picks_hidden_rows.md) | More such changes need a line that names them. To change a row of a readable table still picks the rows that it joins, as the manual says. |
| [A kill can lose audit lines that wait for a stalled reader](kill_loses_queued_audit_lines.md) | After a kill some lines may come twice. They are still lost if the disk fails too, or the node never starts again. |
| [A statement whose node was killed left no audit line](killed_node_leaves_no_audit_line.md) | About twice the lines in the log, and one more write to it before each statement. |
| [A killed node lost the lines that were queued for its log's reader](killed_node_loses_lines_queued_for_a_pipe.md) | A reader that stalls stops statements once the pipe is full, which is usually at 64 KiB and no longer at 4 MiB. Where the log is no file, each statement waits for the log's thread once or twice; that was not timed. A kill can still lose a queued line of a statement's end, and those of what an administrator may do during a stall, which includes ending sessions. |
| [A restore in lots could forget the purge that its backup fell into](large_restore_forgets_its_purge.md) |  |
| [A line with a `WHERE` lets a grantee pick any row by its `BY`](limited_line_lends_its_by_to_all_rows.md) | Beside a wider line, the limited one no longer serves such a grantee even inside its scope. It gives no column to a constraint. |
| [Any user of the machine could read the logs of `whatif cluster up`](local_clusters_logs_are_anybodys.md) | Whatever collects those logs as another user has to be given the right. |
| [The audit line of a statement with many relations is longer than journald takes](long_audit_line_is_split_by_journald.md) | A search for a relation has to look at `names` too. |
| [With a slow reader `unread.log` grows without bound, and the next process drops its unread lines](long_backlog_loses_its_unread_audit_lines.md) |  |
| [Once a table has a thousand captures, no `REVOKE` on it can commit](many_captures_block_a_revoke.md) | A table can have some 900 captures, or 550 with the longest names. |
| [A user reads a view on which she has no privilege, by naming it in a scenario of her own](named_scenario_reads_a_view_without_a_grant.md) | A scenario's user needs `SELECT` on its views, as the manual always said. |
| [A new user with a dropped user's name can drop that user's captures](new_user_owns_a_dropped_users_captures.md) |  |
| [Whoever signed in next on a tab saw the last user's drafts, and her new password](next_user_of_a_tab_sees_the_last_ones_work.md) |  |
| [Values that version 0.2 quoted in a failure stayed in a lone node's `catalog.redb` after `PURGE`](old_failure_texts_stay_in_the_lone_catalog.md) | That purge makes a few more syncs, during which the catalog waits, and needs room for a second copy of it. |
| [A user of version 0.2 who is named `pg_write_all_data` may change every table after the upgrade](old_user_named_like_a_predefined_role_has_its_rights.md) | She needs a new account under another name. |
| [One file that could not be removed kept others on a retired node's disk](one_bad_file_keeps_a_retiring_nodes_store_full.md) |  |
| [A grantee may set an id that a capture takes a minimum of, and so read one customer's values](order_by_a_hidden_id_singles_out_a_customer.md) | A capture that is granted without its tables needs a line for each change. |
| [A `PURGE` whose node dies is never finished if the controller's disk is full](orphaned_purge_gives_up_for_one_full_disk.md) | Those takeovers count towards the eight after which a purge that kills its nodes is given up. |
| [A purge whose node has died is given up if the disks are nearly full](orphaned_purge_gives_up_on_a_nearly_full_disk.md) | A capture that will never fit stays pending until it is dropped. Its tries take at most a quarter of the time. |
| [A `PURGE` whose node died stayed half done while the controller was of an earlier version](orphaned_purge_waits_for_an_old_controller.md) | A new topic of broadcast, which earlier versions decline. While a purge waits, each node asks every other once in 5 s. |
| [A reader of a view lifts its filter on `to_jsonb(s)`, by having a column named `s` in the query around it](outer_column_replaces_a_views_whole_row.md) | 15 bytes for each view that is written out. The first refresh of an older capture that has views and `WHY NOT` is a full one. |
| [A user who is shut out of a schema can still drop her tables there, or move them out](owner_needs_no_usage_of_the_schema.md) |  |
| [The peer port had no bound on sockets that had not shaken hands](peer_port_takes_any_number_of_sockets.md) |  |
| [In a query on `pg_catalog`, a bound parameter can break out of its string](pg_catalog_parameter_is_injected.md) |  |
| [PURGE puts a column that was added later into a capture's to_jsonb(a)](purge_adds_a_later_column_to_a_captured_row.md) | One more binding of the query, if one of its tables has other columns than were pinned. |
| [A `PURGE` whose node paused could commit after another node had given it up](purge_commits_after_it_was_given_up.md) | The write of such a purge is lost with its node's lease, like any other, and the statement begins again or fails. |
| [A `PURGE` stayed half done if its node stopped](purge_in_doubt_dies_with_its_node.md) | A write's note has a new optional field. A purge makes one more transaction of the catalog, or three if its tables have no captures. A purge that was committed is finished even if its user has since been demoted. So is one that was cancelled while the catalog was out of reach, though its `WI004` does not say so. |
| [A `PURGE` that gets `40003` can stay half done](purge_in_doubt_stays_half_done.md) | Two more transactions of the catalog for each capture of a purged table. A capture can be refreshed after the statement has ended. |
| [An interrupted `PURGE` was not finished while the controller's disk stalled](purge_is_not_finished_while_the_controllers_disk_stalls.md) | While the disks of all living nodes are stalled there is no controller. |
| [A number that was set to NULL survives `PURGE` as a bound in the manifest](purge_keeps_nulled_number_as_bound.md) | `PURGE` reads those columns once. |
| [An erased number stayed in the bounds of other files through every `PURGE`](purge_keeps_the_erased_number_in_other_files_bounds.md) | The first `PURGE` of an older table reads all its columns but the texts. Later ones read none, where they used to read each that had a NULL. |
| [An erased value stays in the catalog, in a failed capture's reason](purge_leaves_value_in_failed_capture.md) | The stored reason says less. |
| [A purge passes over a capture that was being made during a restore](purge_misses_a_capture_made_across_a_restore.md) |  |
| [The files of a temporary table that was rolled back outlived a `PURGE`](purge_misses_a_rolled_back_temporary_copy.md) |  |
| [After a catalog was restored from a backup, `PURGE` left the erased rows on the disks](purge_misses_files_after_a_restore.md) | A new key, `renounced`, which older versions pass over. A node with such files reads the catalog once more in each pass of repair. |
| [Rows that were rolled back outlive a `PURGE` if they were written with a temporary table that remains](purge_misses_rolled_back_rows_beside_a_temporary_table.md) | The copying, for at most a fifth of a session's time, and the room for a second copy meanwhile. A session that never pauses, or keeps a cursor on a temporary table, is not swept. |
| [A `PURGE` of a lake stored a deleted row's value again, as a bound](purge_of_a_lake_stores_the_erased_value_again.md) | A capture opens each such file, and is planned without its columns' ranges. |
| [`PURGE` succeeded and left the erased rows, while another table had lost a list](purge_overlooks_a_lost_list.md) |  |
| [After the upgrade, PURGE runs a doubted capture's unsealed text over today's rows, and lifts the doubt](purge_reads_new_rows_through_an_old_captures_unsealed_view.md) | Until that refresh, `PURGE` of its tables gives `WI004`. |
| [`PURGE` fills a dropped user's capture with today's rows, for whomever she had granted it to](purge_refreshes_a_dropped_users_capture.md) | Such a capture needs `REASSIGN OWNED BY pg_dropped` to keep its grants through a purge. |
| [A damaged copy kept purged rows on the disk for ever](purge_skips_quarantine.md) |  |
| [`PURGE` succeeded and erased nothing while another table's manifest was lost](purge_succeeds_beside_a_lost_manifest.md) | No purge succeeds until what is unreadable has been restored or dropped. |
| [A `PURGE` that the controller takes over just as its disk stalls is not finished](purge_taken_over_as_the_disk_stalls_is_not_finished.md) |  |
| [While one node repaired its disk, no node removed purged or dropped files](purge_waits_for_a_repair.md) |  |
| [After a REVOKE on a view, its former reader still gets its rows, by asking a question over a temporary view of hers that reads it](question_reads_a_revoked_inner_view.md) |  |
| [Under `ALLOW (ALL)`, a grantee may still set an id that orders rows, and so read one customer's values](rank_beside_a_groups_key_singles_out_a_customer.md) | Under `ALL`, a user without the table can no longer set a column that ranks rows and is shown only as a `min` or `max` beside other values, nor one whose difference from another row's is only tested. A line that names the column allows both. |
| [Under `ALLOW (ALL)`, a window that reads only its order lets a grantee read single rows](rank_by_id_times_the_fee_singles_out_a_customer.md) | Under `ALL`, a user without the table cannot insert beneath a `LIMIT`, nor set a column that only orders, until the owner adds a line for it. |
| [A reader's copy of a shuffle's file stays for up to a minute](readers_copy_of_a_shuffle_stays_a_minute.md) |  |
| [A recovery keeps purged rows on the disks, if a transaction still held them when the power failed](recovery_keeps_the_rows_of_an_earlier_purge.md) |  |
| [REFRESH CAPTURE gives a user the new definition of a function whose right she has lost](refresh_takes_a_revoked_definition.md) | An administrator's `REFRESH` fails where the owner has lost a view or a function. `PURGE` and schedules take no new definition, and need no such right. |
| [A `PURGE` that fails with an ordinary error has taken effect in part](refused_purge_takes_effect.md) | A new code, and a new column. |
| [A write that S3 refused showed the node's session token](refused_write_to_s3_shows_the_nodes_token.md) |  |
| [A capture that is made beside a `PURGE` and a reload has the erased rows](reload_lets_a_capture_bring_back_purged_rows.md) | After a plain `DROP TABLE` such a statement gets `42P01`, where it used to commit a capture without its table. |
| [`RESET ALL` undoes `SET ROLE`, so a pool's connection gets its login's rights back](reset_all_gives_up_the_role.md) |  |
| [The audit line of a `RESTORE` listed none of its relations](restore_is_logged_without_relations.md) |  |
| [A purge that is finished after a restore goes by the settings of whoever restores](restored_purge_ignores_its_settings.md) |  |
| [A purge that a backup fell into is never finished, if the restoring node dies during its commit](restored_purge_is_lost_with_the_restoring_node.md) |  |
| [A backup that falls inside a `PURGE` restores a capture that keeps the erased customer](restored_purge_is_never_finished.md) | A new field in a backup's record. |
| [A retired node's disk kept the replicated tables, and no `PURGE` reached them](retired_disk_keeps_purged_rows.md) | A retiring node may exit up to 15 s later. Its disk is no longer a fourth copy of the replicated tables. |
| [A former member of a capture's owner commits `ALTER CAPTURE … ALLOW`, if a refresh came between](retried_alter_capture_forgets_its_rights.md) |  |
| [A `REVOKE` stops neither a cursor nor an uncommitted write, if its transaction also drops the table](revoke_and_drop_in_one_transaction_stop_nothing.md) | Such a transaction gets `40001` if another has changed the same table's grants. |
| [Once a grantor has become the owner, `REVOKE` of what she granted takes nothing away](revoke_does_nothing_after_a_change_of_owner.md) | As in PostgreSQL, a former owner keeps no grant that she had before. |
| [No `REVOKE` stops a cursor whose rows come from a question in `FROM`](revoke_misses_a_cursor_over_a_question.md) |  |
| [`REVOKE` stops neither a cursor nor an open write that reads a table through `sources()`](revoke_misses_cursors_and_commits_on_sources.md) | A member of `pg_read_all_data` has the table looked up, as other analysts have. |
| [An analyst whose `SELECT` was revoked reads the table again once it is dropped, if she has a transaction open](revoked_owner_reads_a_dropped_table.md) | One more look-up for an analyst's rerun. |
| [An analyst whose `SELECT` was revoked reads the table, if it is dropped while a lone statement of hers runs](revoked_owner_reads_a_table_dropped_during_her_statement.md) | One more look-up for an analyst's rerun. |
| [A reader of a filtered view sees the rows that it hides, by a scenario on the table that the filter's function reads](scenario_on_a_functions_table_opens_a_view.md) | Such a scenario takes the asker's own rights on what the view reads, as it always did with a subquery. |
| [With `--etcd`, the nodes of a second cluster, with other credentials, joined the first](second_cluster_on_one_etcd_joins_the_first.md) |  |
| [A second recovery kept purged rows on the disks, if a node had missed both](second_recovery_keeps_purged_rows.md) |  |
| [One analyst's query spilled until the disk was full](spills_fill_the_disk.md) | A query that would spill more than half of the free room is refused, an administrator's too. |
| [While one node's disk is stalled, purged rows stay on the disks of all the others](stalled_disk_keeps_purged_rows_on_all_other_disks.md) | Each pass copies the list of writes and of superseded manifests. |
| [A stranger takes 500 MiB of a node with HTTP headers that never end](strangers_http_headers_take_memory.md) | Longer headers get 431. |
| [A user who may read only the view `staff` reads the column that it hides, through a string in a temporary view of her own](string_in_a_view_becomes_sql.md) | A text in which a literal gets a tag is tokenized once more. |
| [An analyst's temporary table fills the disks, whatever their quotas](temporary_table_fills_the_disk.md) | Past 16 MiB, each file of an analyst's asks the nodes for their room. |
| [Two `GRANT`s of roles at once both succeed, and make a cycle](two_grants_make_a_cycle_of_roles.md) |  |
| [A purge without its client gives up if others hold the memory for ten seconds](unattended_purge_gives_up_while_others_hold_the_memory.md) |  |
| [A purge that was finished without its client left no audit line](unattended_purge_leaves_no_audit_line.md) |  |
| [On loopback, an HTTP request whose credentials cannot be decoded runs as the administrator](undecodable_credentials_run_as_the_administrator.md) | A proxy on loopback that passes on a `Bearer` header must now remove it. |
| [Whoever may read a view can read the whole table behind it, with a `what_if()` beside the view](view_lends_its_whole_table_beside_what_if.md) | An analyst's scenario collects each statement's names once more. |
| [A user without the table reads each customer's fee through `lag(fee) OVER (ORDER BY id, fee)`](window_ordered_by_id_and_fee_singles_out_a_customer.md) |  |

## Mended: refusals and waits under faults

| Bug | What the fix costs |
|---|---|
| [While its log is not read, a node takes a tenth of a second for each statement of an administrator](administrator_crawls_beside_a_stalled_log.md) |  |
| [A backup or a restore hangs if one node's downloads from S3 do](backup_and_restore_hang_for_one_nodes_downloads.md) | As for uploads. |
| [A backup fails or hangs if one node's uploads to S3 do](backup_fails_for_one_nodes_way_to_s3.md) | Over a link that is slower than that, the coordinator copies alone. It has no such limit. |
| [A backup waits minutes for a node that loses S3 while it copies](backup_waits_for_a_node_that_loses_s3_midway.md) | One small read every five seconds, on each node that copies. |
| [A backup waits minutes for a node that cannot reach S3](backup_waits_minutes_for_a_node_without_s3.md) |  |
| [A backup is listed twice if S3's reply to its record is lost](backup_whose_reply_is_lost_is_listed_twice.md) |  |
| [One bad inode in a voter's folder leaves four voters for good, and each write takes ten seconds](bad_inode_of_a_voters_log_folder_slows_every_write.md) |  |
| [A bad sector in a voter's log leaves five nodes with four voters for good](bad_sector_in_a_voters_log_is_never_mended.md) | Such a log keeps the room that was allocated for it. |
| [A bad sector in `voter/membership` keeps a node from starting](bad_sector_in_the_membership_keeps_a_node_from_starting.md) |  |
| [A client could not cancel its statement on a node that drained](cancel_does_not_reach_a_draining_node.md) | A load balancer that only tries to connect to that port takes a draining node for ready. `/readyz` is as before. |
| [Beside a restarted holder, inserts defeated a capture or waited for it](capture_and_inserts_block_each_other_beside_a_restarted_holder.md) |  |
| [Nothing stops a capture or clone that waits for a restarted holder](capture_cannot_be_stopped_while_a_holder_reads.md) |  |
| [A capture got `WI002` at once if no node told how much room it has](capture_is_refused_at_once_if_no_node_tells_its_room.md) |  |
| [A capture, refresh or clone waits without a bound for a restarted holder to read its disk](capture_waits_for_a_restarted_holder.md) | Such a commit may copy files that are shed again once the holder has read its own. |
| [Queries on pg_catalog and statements on users ignore the session's `unreachable_timeout`](catalog_query_ignores_unreachable_timeout.md) | A query that first waits for its turn and then computes without a break can take up to 40 s in all. |
| [A clock that runs ahead for a few seconds stops `REFRESH EVERY` for as long as it was ahead](clock_jump_stops_a_schedule.md) | Until it is refreshed, such a capture's `behind` is that distance. |
| [A node that was cloned from another's disk votes as that one](cloned_disk_votes_as_its_original.md) |  |
| [`cluster up` could fail, since the workbench's port had been taken](cluster_up_loses_the_workbenchs_port.md) |  |
| [`cluster up --nodes 1` on an emptied node prints "1 nodes serve" and exits with 0, though the node refuses every client](cluster_up_says_that_an_emptied_node_serves.md) |  |
| [A `COMMIT` outlasted its timeout while too few voters were up](commit_outlasts_its_timeout_while_voters_are_short.md) |  |
| [The counters to alert on were missing from `/metrics` until they first grew](counters_are_absent_until_they_grow.md) |  |
| [A node that was cut off logged that the catalog does not start](cut_off_node_says_the_catalog_does_not_start.md) |  |
| [A relay that could not reach its placement group made the whole group seem down](cut_off_relay_hides_its_whole_group.md) | The first broadcast after a node of another group dies waits for its silence twice. |
| [After a recovery, a voter that had lost `voter/memory` gave up its sound log](damaged_memory_refutes_a_sound_log_after_a_recovery.md) |  |
| [A dead coordinator's bookings make an idle cluster refuse](dead_coordinators_bookings_refuse_an_idle_cluster.md) | A message to the gate for each two thirds of a second that a statement lasts. |
| [Beside a dead voter, a `DROP` made no room though most disks were full](drop_makes_no_room_for_captures_beside_a_dead_voter.md) |  |
| [An emptied node that shared no seed with its cluster waited, and did not say for what](emptied_node_waits_without_a_word.md) |  |
| [If a firewall closes one node's `--peer` port, every write on the others takes over ten seconds](every_write_waits_for_a_closed_peer_port.md) | None while the node is called. |
| [If a firewall closes only a voter's client port, every write takes ten seconds, and health is well](every_write_waits_for_a_voter_whose_port_is_closed.md) | A voter that takes over 150 ms gets up to five more reads for each look at the voters. |
| [Every write waited for two nodes behind one firewall](every_write_waits_for_two_nodes_behind_one_firewall.md) |  |
| [While one node of five runs on a failed disk, every write on the other nodes takes ten seconds, for as long as that node runs](every_write_waits_ten_seconds_for_a_failed_disk.md) |  |
| [An export to S3 is called failed, though its file is there](export_is_called_failed_though_it_is_there.md) | A write that S3 first throttles and then refuses gets `40003`, though nothing was written. |
| [While S3 does not answer, no timeout or cancel stops a `COPY … TO`](export_to_a_silent_store_cannot_be_stopped.md) |  |
| [An export that fails leaves its parts on S3](failed_upload_leaves_its_parts_on_s3.md) | The abort is sent beside the error, and no longer before it. A node that dies still leaves its parts. |
| [One false alarm made a shuffle wait for a stalled disk](false_alarm_brings_back_a_stalled_disk.md) | 200 ms for each fault past the second. |
| [On slow disks, a shuffle was refused for one lost node](false_alarms_use_up_a_shuffles_attempts.md) | After four alarms, a shuffle that cannot succeed is refused two attempts later. |
| [A node that nobody had retired exited with success, as if it had been](forgotten_node_exits_as_retired.md) |  |
| [While the node whose voter leads is frozen, no voter is replaced](frozen_leader_node_stops_writes.md) |  |
| [A folder of format 1 on a full disk is never served again](full_disk_is_never_migrated.md) |  |
| [A hangup ends the etcd of a node that runs under `nohup`](hangup_under_nohup_ends_a_voters_etcd.md) |  |
| [After a recovery or a zone's loss, `whatif.health` can keep counting one missing copy](health_misses_one_copy_after_a_recovery.md) | None. On a starved machine such an audit is still late, until the dead nodes are retired. |
| [Health was 0 while a temporary table's files lacked copies](health_overlooks_temporary_tables.md) | For each look at health, a node whose sessions have temporary files asks their holders about them. |
| [The node with a failed disk said that no copy was missing](health_says_whole_on_a_failed_disk.md) |  |
| [A holder logs a request without its statement's id](holder_logs_a_request_without_its_statement.md) |  |
| [A client that rested after a pipeline held up a stop](idle_client_after_a_pipeline_holds_up_a_stop.md) |  |
| [A founding that is interrupted never goes on](interrupted_founding_waits_for_an_operator.md) |  |
| [A voter whose node stops in the midst of a recovery resumes among the old members, with the new epoch](interrupted_recovery_resumes_as_an_old_member.md) | After such a crash the command must be run again, unless the other voters are a quorum. |
| [While S3 is unavailable, captures of ordinary tables are no longer refreshed on their schedule](lake_outage_stops_all_scheduled_refreshes.md) | A node may coordinate two refreshes for each set of buckets. |
| [One file for which no node had room kept all later ones from their substitutes](large_file_keeps_small_ones_from_substitutes.md) |  |
| [A scenario that shuffles was refused while one node's disk was full](large_scenario_refused_for_one_node.md) | A new request between nodes, which a node of 0.2 refuses without harm. Each statement finds the fault out for itself, at the price of one attempt. |
| [A scenario that is too large to be gathered waited for timeouts when nodes fell silent, disks stalled or a link was cut](large_scenario_waits_for_two_paused_nodes.md) | While such a shuffle runs, each node pings each other about seven times a second, and syncs a small file ten times. Each round writes a segment for every shard. A false alarm repeats a round, at most four times a shuffle. Among more than 48 nodes links are not watched, and a cut one still costs timeouts. The request `Watch` and the exchange "round of a shuffle" are new. Beside an older node, a shuffle begins again as a single round. |
| [A larger cluster at one seed's address had every node of a sound cluster exit](larger_cluster_at_one_seed_turns_all_away.md) | A node on the wrong folder that meets only one of several seeds waits until it has met more, and only then exits. |
| [A read was refused beside two stranded holders, if the third lacked any other segment of the shard](last_holder_declines_for_stranded_ones.md) | For a segment that is lost, `WI002` comes later by a search on each of the other holders, also when those know that they lack it: a second each, or the whole `unreachable_timeout` on the coordinator. |
| [A retirement that reached the catalog late retired the next node at that address](late_retirement_retires_the_replacement.md) |  |
| [A node that limps was struck off before it had retired](limping_node_is_struck_off_before_it_has_retired.md) |  |
| [A load from several files waited for another node's stalled disk, if others committed meanwhile](load_from_files_waits_for_a_stalled_disk.md) | A few more pings. |
| [A lone node's sound catalog was refused for good after a spell under version 0.2](lone_catalog_is_refused_after_going_back_to_0_2.md) |  |
| [A shuffling read was refused when two disks were emptied in turn and a third node was killed](long_read_is_refused_across_successive_losses.md) | A node asks the holders about such segments in each audit, and in each pass of repair but the first that finds them. After a loss it copies some that are garbage a moment later. An audit just after a drop or a replacement takes a heartbeat. |
| [Two long statements kept every statement over 8 KiB off a node](long_statements_keep_out_a_scenario.md) | Two statements of 1.5 MiB no longer run on one node at once. |
| [After a node was lost, a level beside its shards did not come back](lost_level_is_not_made_again.md) | A slow machine keeps its share of such a level's scenarios. After a loss, levels that are not worth making are tried once more. |
| [An idle session that had lost its temporary tables kept health above 0](lost_temporary_table_keeps_health_above_0.md) |  |
| [When many nodes retired together, the last exited while they were still listed](many_retired_nodes_exit_while_still_listed.md) |  |
| [A node that was upgraded and moved never joined while its seeds ran version 0.2](moved_node_never_joins_beside_0_2.md) | None. If every voter has been replaced since the folder last ran, it still waits until a seed is upgraded. |
| [A scenario waited 0.4 s past an election if its node took the new leader for the old one](new_leader_is_taken_for_the_old_one.md) | An old leader whose first answer fails is taken for new too. It is sent the overdue transaction once more, which then waits for the voters in turn. |
| [Once every seed has been retired, a new node with the same `--seeds` never joins](no_node_joins_once_the_seeds_are_retired.md) | Such a node joins 6 s later. One whose copy of the credentials is older than the retirements has no way to the cluster, and still logs that it needs a living seed. |
| [Whole folders at new addresses can neither start nor be recovered](no_restore_at_new_addresses.md) |  |
| [SIGHUP ended a node, and systemd did not start it again](node_stays_down_after_a_sighup.md) | A node that was started in a terminal outlasts it. |
| [Many nodes that start at once keep the first voter from adding a second](nodes_that_start_at_once_never_form.md) | One more hop on each call to the catalog. |
| [An older etcd on some nodes stops the cluster, and no log says why](older_etcd_on_some_nodes_stops_the_cluster.md) | Such a node still cannot vote, and only its own log says so. On three nodes, writes get `WI002` until its etcd is replaced. |
| [One damaged inode among a node's segments keeps it from starting](one_bad_inode_keeps_a_node_from_starting.md) |  |
| [One cut link makes every write at one of its ends take 7 to 17 s](one_cut_link_slows_every_write_at_its_ends.md) | For the seconds until a dead node is marked down, each small request to it is sent three times. |
| [One full disk stops the schedules of its node's captures, and nothing says so](one_full_disk_stops_schedules_in_silence.md) | Such a capture is 15 s late. One that fails everywhere is tried by up to three nodes, each less and less often. |
| [One disk of five that is below its reserve has every write that is sent to its node refused with `53100`](one_short_disk_refuses_its_clients_writes.md) | Each job on such a node stages one segment at a time. |
| [One stalled disk hung every other node's writes](one_stalled_disk_hangs_every_write.md) | A write can wait about 17 s when a disk first stalls. |
| [One stalled disk held up the whole migration](one_stalled_disk_holds_up_the_whole_migration.md) | The migration waits some 20 s for the watchdog. |
| [With `--etcd`, one zone that cannot reach etcd stops every read and write in the other zones too, for as long as it lasts](one_zone_cut_from_own_etcd_stops_all_zones.md) |  |
| [With no fault at all, nodes lose their leases and refuse reads, once a few thousand names change beside open transactions](open_transactions_overflow_the_delegates_heartbeat.md) | Beside a node that holds over 64 old versions, others of that time keep their room as long. |
| [Overload alone takes the answers a second to near nothing](overload_takes_busy_nodes_for_dead.md) | Under overload, reads get `53000`. |
| [A node that did not trust its etcd's certificate said only that the catalog was unreachable](own_etcds_refusal_is_called_unreachable.md) |  |
| [After a power cut just as a vote has passed to another node, the catalog never starts, though every node is back on its own disk](power_cut_after_a_voters_removal_stops_the_catalog.md) | Such a start takes about 25 s. |
| [A machine that had frozen and been power-cycled was never reached again](power_cycled_node_is_never_reached_again.md) |  |
| [Nothing stops a `PURGE` that waits for a restarted holder](purge_cannot_be_stopped_while_a_holder_reads.md) |  |
| [A query that shuffles was refused because two other nodes could not reach each other](query_refused_for_one_cut_link.md) | The answer comes only after the first attempt has timed out, in about 12 s. |
| [Just after an outage of the catalog, a transaction that only read could get `40001`](read_only_transaction_gets_40001.md) |  |
| [A relay that could not reach its own placement group had reads refused](read_refused_for_one_cut_off_relay.md) | While a relay is cut off, the coordinator combines that group's outputs itself. Where a task's own input is unreachable, the refusal can take twice the timeout. |
| [A disk that could read but not write held reads up for 15 s, or had them refused](read_waits_for_a_disk_that_takes_no_writes.md) | While every sync takes over half a second, such segments are fetched for each reader. |
| [In a cluster of several groups, one stalled disk held reads up for 15 s](read_waits_for_a_stalled_proxy.md) | If that node is merely so slow, its whole group goes to the holders. |
| [`cluster recover` ends while one more loss would stop the catalog again](recover_ends_before_the_catalog_survives_a_loss.md) | The command takes some seconds longer. |
| [A recovery said that no node knew of a lost change, though two had noted one](recover_overlooks_what_nodes_have_seen.md) | A new call, which older nodes do not answer, and one more read of the recovered catalog. A change that was enacted but never acknowledged is reported too. |
| [`whatif cluster recover` says that the nodes accept a catalog which they go on refusing](recovery_claims_what_the_nodes_still_refuse.md) |  |
| [A node in dispute says to recover again, and the command says that nothing is to be done](recovery_overlooks_a_dispute_beside_a_leader.md) |  |
| [A refresh succeeded, and left a capture that had lost a file unanswerable](refresh_keeps_a_damaged_file_of_terms.md) | Each incremental refresh asks the holders once more. After a restart, a lone node's first one reads and verifies the capture's files. |
| [With a shard lost, ten scans were refused one after another](refusals_stand_in_line.md) | A scan that joins a read late shares its failure early, unless another holder answers. |
| [A scenario waited 13 s, or was refused, when two nodes were cut off from their own placement group](relay_waits_for_its_own_group.md) | A shard that takes much longer than its siblings, and over a second, may be run on all three holders and not two. Where no node can reach a segment, `WI002` comes later by one search on each of the other two holders: a second if nobody has it, and some seconds if its holders are silent. In a cluster of one group the coordinator, if it is one of those two, waits for its whole `unreachable_timeout`. With three silent holders on 26 nodes, the simulation refuses after 14 s for a scenario and 34 s for long work. Work that is not hedged still waits for `unreachable_timeout` if a stranded holder lacks a segment that only its own group has. |
| [After all nodes' addresses are spelt anew, the catalog never starts](respelt_voters_never_resume.md) |  |
| [A portal between two fetches computed on past its timeout and a cancel](resting_portal_computes_past_timeout_and_cancel.md) | The next fetch of such a portal gets `57014`. Only the session's own node is watched: see [what is open](more_small_differences_from_postgresql.md). |
| [Neither a cancel nor a timeout stopped a portal between two fetches if only other nodes computed for it](resting_portal_keeps_other_nodes_busy.md) | So does a wave's wait for a permit or for a silent node, as it would in a fetch. |
| [After a cluster's catalog was restored from a backup, no table could be dropped, listed or purged](restored_etcd_blocks_every_drop.md) | A node that has searched for a manifest for half a second also asks its three holders, twice a second. A statement waits that long for each lost one that it needs. |
| [A retiring node exited under a write that was still reading](retirement_cuts_off_a_write_that_is_still_reading.md) |  |
| [After all voters were paused, the nodes' retries keep them down](retries_keep_paused_voters_down.md) | A node that alone can reach the voters, while its three delegates answer it and cannot, loses its lease. |
| [Every user but `whatif` got `WI002` after the node's timeout, whatever the session's was](rights_are_renewed_with_the_nodes_timeout.md) |  |
| [A clean restart of one of three nodes gave writes `40003` at once](rolling_restart_puts_writes_in_doubt.md) | A write whose copies never come to count gets its `40003` later, and its node sends up to ten heartbeats a second meanwhile. |
| [Rows that were appended after a voter's death kept their space when dropped](rows_loaded_after_a_voters_death_keep_their_space.md) |  |
| [A scenario waits over 4 s for a silent node, behind the making of its baseline](scenario_waits_behind_a_baseline_for_a_silent_node.md) | A shard whose holder lags may be computed twice. |
| [A scenario on a capture that was being changed waited up to 4.4 s when the catalog's leader was lost](scenario_waits_for_the_catalogs_new_leader.md) | One call to each voter for each 0.4 s that a transaction takes, up to five. While no leader answers, up to 40 in a search, which large clusters spread over more time. |
| [A declared scenario with a subquery waited 8 s for two silent nodes](scenario_with_subquery_waits_for_a_silent_node.md) | A rerun's lagging shards are now hedged too, and on a very busy cluster its shuffle can be begun again up to three times. |
| [A capture with REFRESH EVERY '1 second' stays stale for good once a table that a foreign key joins to its own is written](schedule_ignores_a_table_that_a_foreign_key_pins.md) |  |
| [A schedule stops if its node steps aside during a refresh, and its table keeps being written](schedule_stops_behind_a_limping_nodes_refresh.md) | A statement that writes to a scheduled capture through a limping node may have to start again. |
| [Each scrape of `/metrics` made every node list its segments](scrapes_make_every_node_list_its_segments.md) | Three metrics may be 5 s old. One new request, without which a node asks as before. |
| [A few seconds of S3's status 500 fail a load](seconds_of_s3_errors_fail_a_load.md) | A store that answers 500 for good keeps a statement for three minutes. |
| [On three nodes in three zones, the loss of one has every query that shuffles refused, after 50 s](shuffle_is_refused_on_three_nodes_with_one_down.md) |  |
| [On a busy cluster, a shuffle could be refused for two full disks](shuffle_refused_for_full_disks_on_a_busy_cluster.md) |  |
| [A shuffle can take ten seconds to notice a fault](shuffle_takes_ten_seconds_to_notice_a_fault.md) | A node that answers no ping for a second, or gets no write done for three, may cost a young round, twice at most in one shuffle. Rounds of over 150 ms cause pings and synced probes. |
| [The first `SIGTERM` ended a retiring node's statements at once](sigterm_gives_a_retiring_nodes_statements_no_time.md) |  |
| [A holder that fell silent and then lost its connection is not asked again](silent_holder_is_never_asked_again.md) |  |
| [With two nodes in trouble, a read in the simulation took 2.2 s](simulated_read_takes_over_two_seconds.md) |  |
| [A node with a slow disk is not put aside while queries spill](slow_disk_is_not_noticed_while_a_query_spills.md) | None. While a single spill keeps growing, the disk still passes for busy, since it may be. |
| [A slow disk is not noticed for as long as anybody reads a table](slow_disk_is_not_noticed_while_a_table_is_read.md) |  |
| [A disk that is merely slow does not have its node put aside](slow_disk_or_link_is_not_noticed.md) | A disk that another program keeps busy can pass for slow, as can any busy one on a system without `/proc/self/io`. One that still moves a megabyte a second passes for busy. |
| [A voter that needs over 20 s to catch up is begun again for ever](slow_learner_never_votes.md) |  |
| [A cluster on small disks that it has filled itself never starts again](small_full_disks_never_start_again.md) |  |
| [A sound node took itself for cut off when half of a small cluster's disks stalled, and gave the catalog's lead away](sound_node_hands_the_lead_to_a_stalled_one.md) | A leader that is really cut off from just one or two nodes, which are most of its group, keeps the lead. |
| [A spill on a full disk gives 58030](spill_on_a_full_disk_has_the_wrong_code.md) |  |
| [A stalled disk stops the schedules of its node's captures](stalled_disk_stops_its_nodes_schedules.md) | A statement that writes to a scheduled capture through an ailing node may have to start again. |
| [On six nodes, the successor of a voter whose disk stalls is promoted and removed again and again](stalled_voters_successor_is_removed_again_and_again.md) |  |
| [On a starved machine, a write just after the loss of two voters was refused](starved_cluster_refuses_a_write_after_two_losses.md) | While learners fail one after another, a write is refused after 50 s and not 28. |
| [The statements on a node that limps could not be listed or stopped](statement_on_a_limping_node_cannot_be_seen_or_stopped.md) | Such a listing waits for a node that limps. |
| [An empty node took notice of another cluster's write, and then stopped all of its own](strangers_notice_stops_a_sound_cluster.md) |  |
| [A node that had been struck off gave `WI002` at once, for a shuffle](struck_off_node_refuses_a_shuffle_at_once.md) |  |
| [A retired node that woke to find itself off the map gave `WI002` at once, and not after the timeout](struck_off_node_refuses_at_once.md) |  |
| [Sweeps get `53000` after seconds of work](sweep_is_refused_after_seconds_of_work.md) | A statement of many light gathers can be refused only at its first few. |
| [A sweep ran a statement's `trace()` at each point](sweep_runs_a_steady_trace_at_each_point.md) |  |
| [No node could retire while any session had a temporary table](temporary_table_blocks_retiring.md) |  |
| [A test could take a port's probe for its node, and fail](tests_probe_ports_by_listening.md) |  |
| [Three full disks in two placement groups have a shuffle refused](three_full_disks_in_two_groups_refuse_a_shuffle.md) |  |
| [`trace()` joined all the snapshots that a view filters out](trace_joins_all_snapshots_that_a_view_filters_out.md) | If the condition reads a value of each side that differs from day to day, those still multiply. |
| [After a restart of all nodes, two that are short of disk keep the catalog down](two_short_disks_keep_the_catalog_down.md) |  |
| [One failed read of `voter/membership` on every node keeps a cluster down, without a word](unread_membership_keeps_a_cluster_from_starting.md) |  |
| [Clients that stop reading the rows of their committed RETURNING hold a node's memory for good, and other statements get no answer, or 53200](unread_returning_keeps_other_statements_out.md) | A cancel or a timeout that comes during the commit of a write with a long reply now ends that reply with `40003`. |
| [A version that a transaction held and had yet to read was neither repaired nor counted](unread_version_is_not_repaired.md) | A node reads manifests that its transactions may never need. While it holds one that is lost, each pass and audit takes a second longer. |
| [A manifest whose copies gave read errors was called lost](unreadable_manifest_is_called_lost.md) | A new request. An older node refuses it, so nothing is called lost until all are upgraded. A manifest whose last file can never be read again stops listings and `DROP`, on a lone node too, until an operator deletes that file. |
| [A limping node's `UPDATE` holds up that table's writes on all nodes](update_on_a_limping_node_holds_up_its_table.md) | The limping node's own update of a busy table took 138 s. |
| [Nodes that were upgraded together logged that their sound catalog is damaged](upgrade_logs_that_the_catalog_is_damaged.md) |  |
| [An export to S3 fails over a slow link](upload_to_s3_fails_on_a_slow_link.md) | A store that takes a whole part and then stays silent keeps it for eleven minutes, and it is not sent again. |
| [On six nodes with one dead, a voter that is retired never leaves, and nothing says what it waits for](voter_never_retires_beside_a_dead_node.md) | The catalog then has four voters until a node comes, as health shows. |
| [A voter whose own file system stalls counts as sound](voter_on_a_stalled_file_system_counts_as_sound.md) |  |
| [Disks that filled just as a file of the voters' logs ended made them all exit](voters_all_outgrow_a_log_file_at_once.md) | 77 MB on a voter's disk, if that has under 8 GiB free. |
| [Disks that fill as the catalog reaches its 10,000th change end every voter](voters_all_save_a_snapshot_at_once.md) | A voter keeps up to half as many entries again in memory and in its log. |
| [Voters exit when every disk fills at once, though each node holds a ballast for that](voters_exit_when_every_disk_fills.md) | 8 MiB on each voter's disk. |
| [No cluster with credentials could start on etcd 3.7](voters_use_a_flag_that_etcd_3_7_lacks.md) | One more run of `etcd --version` when a voter starts. |
| [A purge that waits for room stops the schedules of the captures that it has already refreshed](waiting_purge_stops_other_captures_schedules.md) |  |
| [Two seeds that were lost never get back into the cluster on empty disks](wiped_seeds_never_rejoin.md) |  |
| [While a zone drops 30% of its packets, a write takes about 10 s](writes_crawl_beside_a_lossy_zone.md) | Each node makes 13 small calls a second. A node whose links alone are saturated for long can pass for lossy. |
| [Writes crawl while the links between two zones of three lose packets](writes_crawl_between_two_lossy_zones.md) | Links between two zones that are saturated for long can pass for lossy. |
| [Writes stall while a zone drops half its packets](writes_stall_beside_a_lossy_zone.md) |  |
| [A node that has stepped aside for its lossy links still holds up the writes to a table that its own clients write](writes_wait_for_the_commit_of_a_lossy_node.md) | A write through a limping node can keep losing to other nodes' writes to its table, and then gets `40001`. |

## Mended: refused wrongly

| Bug | What the fix costs |
|---|---|
| [An accepted capture that allows `INSERT` refused a change of fees](accepted_capture_with_an_insert_line_refuses_an_update.md) |  |
| [`pg_stat_activity` shows a statement without its comments](activity_drops_a_leading_comment.md) |  |
| [ADBC cannot run a write with RETURNING: 0A000](adbc_cannot_read_returning.md) |  |
| [After `ADD COLUMN`, a `*` under a sort or a window was refused](add_column_stops_a_star_under_a_sort_or_window.md) |  |
| [After `ADD COLUMN`, an `INSERT` of a union of `*`s was refused](add_column_stops_an_insert_of_a_union_of_stars.md) |  |
| [After `ADD COLUMN`, an axis was refused beside a named scenario](add_column_stops_sweeps_beside_a_named_scenario.md) |  |
| [A function whose body is `SELECT sum(k) FROM t`, for its parameter k, gets 0A000 when it is called with a column](aggregate_of_a_parameter_is_taken_for_an_outer_one.md) |  |
| [An analyst cannot ALLOW a named scenario that calls a function](allow_of_a_scenario_asks_for_usage_on_a_function.md) |  |
| [`ALTER CAPTURE … ALLOW (SCENARIO s)` was refused after a rename](allow_scenario_is_refused_after_a_rename.md) |  |
| [`ALLOW (SCENARIO name)` does not admit that very scenario, if it sets a parameter outside the declared values](allow_scenario_leaves_out_its_parameter.md) |  |
| [An analyst's sweep got `42P01` for a table that it only changes, if its axis had a question](analyst_loses_a_table_beside_a_question_in_an_axis.md) |  |
| [An analyst's `what_if()` got `42P01` beside a question, if it changed a table that nothing read](analysts_what_if_loses_a_table_beside_a_question.md) |  |
| [An archive on S3 takes objects in deeper folders for its own files](archive_on_s3_lists_what_lies_deeper.md) |  |
| [A sweep's axis is refused if it goes by the places of a captured table's moved columns, or reads one whose type has changed](axis_is_refused_after_a_column_is_dropped.md) |  |
| [A `BACKUP` failed if one node had the folder mounted read-only](backup_fails_beside_a_read_only_mount.md) | An archive that fails for all is tried once more before the statement fails. |
| [A `BACKUP` whose key may list and write, but not read, fails](backup_needs_to_read_its_bucket.md) | Such a key cannot check the files that the archive has, so each backup writes them all again. |
| [A `SELECT` with neither columns nor `FROM` was a syntax error](bare_select_is_a_syntax_error.md) |  |
| [A bucket in a second region cannot be used](bucket_in_a_second_region_cannot_be_used.md) | One refused request for each such bucket and node. |
| [A bucket with Object Lock takes no backup](bucket_with_object_lock_takes_no_backup.md) | A `PUT` that gets 400 for another reason is sent twice. |
| [On a node with little memory, a lone statement could be refused for what caches held](caches_do_not_give_way.md) |  |
| [With `search_path = a, b` and no USAGE on b, fee(1) gets 42501 for b.fee(integer)](call_is_refused_for_a_schema_that_its_user_cannot_use.md) | The schemas' entries are read only for a statement in which some name has a choice of schemas. |
| [A user who may call fee(integer) gets 42501, since she may not call fee(text)](call_needs_rights_on_other_overloads.md) | An overload that is allowed and not called still counts as used, so revoking it ends a statement that is running. |
| [A capture's plan doubled with each `coalesce`](capture_doubles_with_each_coalesce.md) | Past that size its operands are kept in the terms' keys. |
| [CREATE CAPTURE failed on a NaN in a row that the query's WHERE drops](capture_fails_on_a_row_that_its_query_drops.md) | A plan that fails so for good is tried once more before its error is given. |
| [An analyst's capture was refused just after she had dropped or replaced others](capture_is_refused_just_after_a_drop.md) | Where an open transaction keeps them, the refusal comes after the work and those 8 s. |
| [After the upgrade from 0.4, a capture over pandas' periods fails with an error that names no remedy](capture_of_pandas_periods_is_not_rerun_after_the_upgrade.md) |  |
| [A statement that ran alone was told that others held its memory](capture_of_wide_rows_blames_other_statements.md) | None. That capture still needs larger nodes, or a narrower class. |
| [Under `ALLOW (ALL)`, a capture still fails on a row that a `WITH` query leaves out](capture_that_allows_all_still_lacks_its_fence.md) | Making such a capture afresh runs its query once more. Any other is bound once more. |
| [A capture with a long answer could not be read](capture_with_a_long_answer_cannot_be_read.md) | Such a statement is begun two or three times, as is one that cannot fit at all. |
| [A capture can fail on a row that a `WITH` query has left out, if another such query uses it](captured_query_used_twice_lacks_a_fence.md) | Such a capture is tried twice, and each refresh starts afresh. `sources()` and `trace()` bind it without the fence, and can still fail. So can a scenario that brings the first such row. `MATERIALIZED` ends all that. |
| [Common queries on `pg_catalog` were refused once its subqueries and privileges were true](catalog_queries_newly_refused.md) | None. [Some subqueries still fail](more_small_differences_from_postgresql.md). To undo the first fix would bring back wrong nulls in their place. |
| [A change fails on a row that its guard leaves out, if the guard's branches share a condition](change_tests_a_guard_with_or_too_late.md) |  |
| [Trailing spaces beside a `character` were refused where they were only shown](character_refuses_spaces_that_are_only_shown.md) | An older capture that compares with such a subquery's column is bound to another plan, and so is rerun until it is refreshed. |
| [Trailing spaces beside a `character` are refused where they change nothing](character_refuses_spaces_that_do_not_matter.md) | An older capture that shows an `N'…'` has other types than its query now has, and needs a refresh. |
| [`whatif cluster up` never started its cluster again once a node had been retired](cluster_up_fails_after_a_retirement.md) |  |
| [`COMPARE` ignored a key of `GROUP BY` that is a number](compare_ignores_an_integer_key.md) | Where other columns told the rows apart already, the result has `plan_id` in place of three columns. `BY` gives the old ones. |
| [`COMPARE` missed the keys of `DISTINCT` and of questions](compare_misses_the_keys_of_distinct_and_questions.md) | Such a `COMPARE` that happened to have no two rows alike now shows those columns once, as keys. |
| [A condition on a computed key enters a `MATERIALIZED` query, and fails below its join](condition_on_a_numeric_key_enters_a_materialized_query.md) | Such a query runs twice if it fails. |
| [`HAVING n > 0` did not spare `sum(x / n)` its error, if `n` was a plain `numeric`](condition_on_a_numeric_key_spares_no_row.md) | `HAVING min(n) > 0` of the key `n` spares the error too, where PostgreSQL raises it. |
| [A materialised query failed on an unread column, though a contradiction inside an OR leaves it unread](contradiction_inside_an_or_fails_on_an_unread_column.md) | Under such a condition that is no contradiction, an unread column raises no error, as in 0.2.2. |
| [A materialised query failed on an unread column, though a contradiction with `NOT` leaves it unread](contradiction_with_denials_fails_on_an_unread_column.md) | Under such a condition that is no contradiction, an unread column raises its error only if some row passes. |
| [Under SERIALIZABLE, every COPY … FROM by itself gets XX000 after all its rows were read, if the search path has a schema other than public](copy_under_serializable_fails_with_an_internal_error.md) | After more than eight look-ups it lets go of nothing. |
| [A grantee may not scale a fee whose median stands beside a `count(DISTINCT id)`](count_distinct_beside_a_median_takes_the_fee_away.md) |  |
| [On small nodes under far too many scenarios, a few were refused for memory and not delayed](crowded_scenarios_are_still_refused.md) | Under such a load a query may [wait for minutes with no reply](crowded_query_goes_a_minute_without_a_reply.md), where it was refused within one. The operators' pool and the budget for rows in transit can be overdrawn by that one statement, so the node's own limit is reached more often. |
| [Sweeps in `FROM` that each fit alone got `53200`](crowded_statement_in_from_is_refused.md) | Its finished points are computed again. A sweep that has sent rows to its client can still be refused. |
| [An expression over `current_date` alone failed though there was no row](current_date_fails_without_rows.md) | A statement that has a stable value and a constant that fails is bound twice. |
| [Under `DateStyle` DMY, `d + interval '1 day' AS date` was taken for a cast of text](day_first_refuses_a_column_named_date.md) |  |
| [Under `DMY`, `SET $v = '1.2.3'` can be refused though no capture casts it](day_first_refuses_a_version_that_no_capture_casts.md) | As for [a parameter that is cast](day_first_subquery_sets_a_parameter_beside_a_view_that_casts.md). |
| [Under `DateStyle DMY`, statements without a date are refused beside stored SQL that has one](day_first_scenario_does_not_see_a_views_capture.md) |  |
| [Under `DMY`, a view is refused whose scenario sets a doubtful date by a subquery](day_first_session_cannot_read_a_view_whose_subquery_sets_a_date.md) | The same view with a literal is now refused too. Write `2026-01-04` in it. |
| [Under `DMY`, a sweep over `'18-25'` is refused beside a view that casts a text to a date](day_first_session_refuses_a_sweep_over_bands_or_quoted_numbers.md) |  |
| [dbt's snapshots and incremental models that a view reads fail once a source's `varchar` is widened](dbt_cannot_widen_a_varchar.md) |  |
| [A dbt model with a unique index could not be built](dbt_model_with_a_unique_index_fails.md) | That of [the constraint](../constraints.md). |
| [Once its tables were dropped, a capture refused declared scenarios with a subquery, and all under count_changes](declared_scenario_fails_once_its_table_is_dropped.md) |  |
| [Constraints made declared scenarios need the capture's dropped table](declared_scenario_needs_the_dropped_table.md) | A copy of those columns. Where they are long the capture borrows the table's files, which then outlast a `DROP TABLE`. `EXPLAIN CREATE CAPTURE` does not count the copy. |
| [An `INSERT` failed on a default that it did not use](default_that_is_not_used_fails_an_insert.md) |  |
| [A Delta table cannot be read once its partition column has been widened](delta_is_refused_after_a_partition_column_is_widened.md) |  |
| [A query of a local Delta table fails now and then while its writer commits: a log file is said to have changed](delta_read_fails_beside_a_commit.md) | One more listing before an error. |
| [A Delta table that was written from a frame with a pandas period cannot be read](delta_with_a_pandas_period_is_unreadable.md) |  |
| [A `DISTINCT` aggregate of long values was refused for memory, and did not spill](distinct_of_long_values_does_not_spill.md) | The work for a wave that did not fit is lost. A query of which even one shard's rows do not fit is refused later than it was, and may have sent rows by then. One that cannot spill also gets further, and is stopped by the node's limit: a window over long values took 234 of 256 MiB, where it had taken 191, and 513 of 512. The node survived. |
| [`variance(DISTINCT x)` was refused](distinct_variance_is_refused.md) |  |
| [`DROP COLUMN … CASCADE` gets 2BP01 if a function's body reads the column, and calls the function a view](drop_column_cascade_is_refused_for_a_function.md) |  |
| [Dropping an unread column stops the schedule and the purge of a capture over a view](drop_of_an_unread_column_stops_schedule_and_purge_over_a_view.md) |  |
| [`DROP ROLE a, b` is a syntax error](drop_role_takes_no_list.md) |  |
| [A capture of version 0.2 or 0.2.1 with a subquery in a select list of FROM was refused once its tables were gone](eager_capture_of_0_2_1_is_refused.md) | One more binding of a capture whose plan differs. From its terms, a scenario may fail on a row that the outer condition drops, as it did before. Of 148 random captures of 0.2.1 with such subqueries, 72 were in doubt, and 4 still are. Those have an `IN` or `EXISTS` behind a `CASE`. That doubt is needless, and a regression that remains: such a capture is rerun until it is refreshed, and gets `WI001` once its tables are gone. Its script would need the old program. |
| [An everyday capture of an earlier version could not be read once its tables were dropped](everyday_older_capture_is_lost_with_its_tables.md) | From its terms, such a capture [can miss an overflow](older_capture_skips_an_overflow.md), as it did in the version that made it. |
| [An `EXISTS` got `53200` on 512 MiB, and was answered on 400 and on 700](exists_is_refused_where_a_smaller_node_spills.md) |  |
| [A scenario with `EXISTS (SELECT * …)` was refused after a reload](exists_star_is_refused_after_a_reload.md) | It goes by a whole statement, so a `*` over another table in it counts too, as do `NATURAL` and `DISTINCT *`. |
| [A `RESTORE` that failed left time zones refused](failed_restore_leaves_time_zones_refused.md) |  |
| [After two names were swapped, a declared statement that failed was called undeclared](failing_statement_after_a_swap_is_refused.md) |  |
| [The fence that is put off never went up under a scenario, in a change, or in `sources()`](fence_that_is_put_off_never_goes_up_in_a_scenario_or_a_change.md) |  |
| [A flag from an outer join had a new table refused](flag_of_an_outer_join_refuses_a_new_table.md) |  |
| [An empty marker that starts with a digit stopped a table of Hive's files](folder_marker_that_starts_with_a_digit_stops_a_table.md) |  |
| [A folder with a float of many digits made its table unreadable](folder_of_a_float_makes_its_table_unreadable.md) |  |
| [A function that reads a capture gets `42883: function as stored does not exist`, once the capture is replaced by one without a column that it never read](function_over_a_capture_fails_once_an_unused_column_is_gone.md) |  |
| [A `GRANT` on a capture makes its running `REFRESH CAPTURE` fail with `40001`](grant_fails_a_running_refresh.md) |  |
| [A `GRANT` is refused whole if its sender may pass on only a part](grant_is_refused_whole_for_one_privilege.md) |  |
| [A user without the table is refused `SET fee = fee * factor` if the factor is joined by a range of a `BY` column](grantee_cannot_scale_a_value_by_bands.md) | None. Overlapping bands with different factors are still refused, since the choice among them goes by the hidden value. |
| [Under `ALLOW (ALL)`, a grantee may not set a whole amount that a `*` hands to a window without an order](grantee_cannot_scale_an_amount_that_only_a_star_hands_to_a_window.md) | A capture that is granted without its tables needs a line for each change. |
| [Under ALL, a grantee can no longer change a rate in sum(pay * rate), once the capture's result has an ordinary ORDER BY](grantee_is_refused_a_rate_once_the_report_is_sorted.md) |  |
| [Whoever holds a grant option is refused `GRANT ALL` and `REVOKE ALL`](grantor_cannot_say_all.md) |  |
| [`GROUP BY` a primary key gets `42803` for the table's other columns](group_by_a_primary_key_is_called_an_error.md) | The query is still refused. |
| [Under `ALLOW (ALL)`, a grantee may not scale a `numeric` that both ranks and groups rows](grouping_by_a_numeric_price_takes_it_from_a_grantee.md) |  |
| [`grouping` missed a key that reads the clock](grouping_misses_a_key_that_reads_the_clock.md) |  |
| [A half-written checkpoint stops a Delta table](half_written_checkpoint_stops_a_delta_table.md) |  |
| [Two harmless changes are taken for conflicts](harmless_changes_are_taken_for_conflicts.md) | None of its own. |
| [A held cursor over its own transaction's rows gets `WI002` once they are deleted](held_cursor_loses_its_own_transactions_rows.md) | One more small file and one more key in the commit for each such cursor. If that file cannot be staged, the commit fails. A dropped temporary table counts against its user's quota until the cursor is closed. |
| [A folder's table is refused for a column that it does not have](hidden_column_of_two_types_stops_a_folder_table.md) |  |
| [A hidden column of two types stops a table if a folder's name has it too](hidden_column_of_two_types_stops_a_table_if_a_folder_has_it.md) |  |
| [CREATE CAPTURE over a.fee(integer) fails because of b.fee(integer), which comes later in the path and is never called. 0.6 makes the capture](hidden_function_of_a_later_schema_stops_a_capture.md) | A capture with several calls or overloads is bound once more. If a retyped column makes such an overload the better one, `PURGE` asks for `REFRESH CAPTURE`. |
| [An Iceberg table of format 1 cannot be read once a partition field has been dropped](iceberg_is_refused_after_a_partition_field_is_dropped.md) | The metadata's JSON is passed over once more. |
| [An Iceberg table that is partitioned by a column such as "région" cannot be read](iceberg_is_refused_for_a_partition_with_an_accent.md) |  |
| [Once PyIceberg had added a column with a default, no column could be read](iceberg_is_unreadable_after_a_column_with_a_default.md) |  |
| [An Iceberg table that is partitioned by a `uuid` column cannot be read](iceberg_partitioned_by_a_uuid_is_refused.md) |  |
| [After an Iceberg table is moved to another folder, a node that has read it goes on reading the old files, and fails for good once they are deleted](iceberg_table_that_was_moved_is_read_at_its_old_paths.md) | [As for its twin](iceberg_answers_by_metadata_that_was_given_up.md). |
| [Grouping sets with `k + 2` beside `k + 02` or `k + 2::integer` were refused](idle_cast_makes_a_twin_key.md) |  |
| [`INFER` refuses a NaN or an infinity if another file has the column as integers](infer_refuses_a_nan_beside_a_file_of_integers.md) | An external table has a `numeric` there, since later files may have larger integers, and fails on a NaN. It was refused altogether before. |
| [`INFER` refuses a NaN beside a file of `bigint`s whose range is unknown](infer_refuses_a_nan_beside_a_file_of_no_integers.md) | `INFER` reads the `bigint` columns of a file without statistics twice. |
| [In a session that is not in UTC, COPY … INFER refuses every Parquet file with an INT96 timestamp, as Spark, Hive and Impala write. 0.6 loads it](infer_refuses_sparks_timestamps_outside_utc.md) |  |
| [COPY … INFER refuses sound files in which some text has a word such as "Total" or "sum", and any column of numbers happens to fit. 0.6 loads them](infer_takes_a_plan_called_total_for_a_total.md) |  |
| [A load with INFER and NEW_FILES of headerless files in folders such as month=3 works once](infer_without_a_header_cannot_be_repeated_over_folders.md) |  |
| [`IS TRUE` around a comparison took its amount from a grantee](is_true_takes_an_amount_from_a_grantee.md) |  |
| [JDBC could list neither foreign keys nor types](jdbc_cannot_list_keys_or_types.md) |  |
| [After its columns had changed, a JDBC connection's `SELECT *` failed for ever](jdbc_never_prepares_again.md) |  |
| [A join whose smaller side had few rows but many bytes got `53200`](join_with_a_copied_side_does_not_spill.md) | The first attempt is wasted. |
| [A JSON file of 2 MB, whose events each have two of 600 keys, cannot be loaded on a node of 512 MiB: 53200](json_of_many_sparse_keys_runs_out_of_memory.md) | Wide tables are loaded from JSON in smaller batches. |
| [Under several grouping sets, a key that is an `AND` got `42803` inside a wider one](key_inside_a_wider_and_is_not_found.md) | Such a query is still not answered. |
| [A scenario that takes its new key from the parent table gets 23503, "is not present in table", if that row is younger than the capture](key_that_a_subquery_finds_in_the_parent_is_said_to_be_missing.md) |  |
| [A group key that is an `AND` or an `OR` was not found](key_that_is_an_and_is_not_found.md) | `x AND a AND b` is answered too, which PostgreSQL refuses. With `WHY NOT`, such a `HAVING` gets `0A000`. |
| [After a lake's column is renamed and `REFRESH COLUMNS` is run, a capture's schedule stops for good](lake_capture_does_not_follow_a_renamed_column.md) |  |
| [A backup of over a thousand names could not be restored on an operator's own etcd](large_backup_cannot_be_restored_on_an_own_etcd.md) |  |
| [A `MERGE` of 600,000 short rows gets `53200` on 512 MiB](large_merge_is_refused_for_memory.md) | None for what fitted. Each lot reads the table again, and may write its files again. |
| [Large questions in a scenario's statements are asked again and again, until it is refused](large_questions_are_asked_again_until_the_scenario_is_refused.md) | The questions of one capture's statements are in memory together, as in 0.4. A larger one than that quarter is still asked at each point for a second capture. |
| [A table whose shard has a quarter of a node's memory in rows cannot be purged, updated whole or read out](large_shard_can_never_be_purged_or_updated.md) | None where a shard fits. Each portion reads a join's other side again. |
| [A table whose shard passes a quarter of a node's memory refuses `UNION ALL` and a large `LIMIT`](large_shard_cannot_be_read_in_a_union.md) |  |
| [`CREATE TABLE (LIKE …)` was not refused by name](like_is_taken_for_a_column.md) | A new table's column that is called `like` has to be quoted, as in PostgreSQL. |
| [`LIKE` fails on a pattern's last backslash, though no text gets so far](like_refuses_a_last_backslash_that_nothing_reaches.md) | None. Such a pattern has no kernel, as before. |
| [A `LIMIT` after a deep `OFFSET` runs out of memory](limit_after_a_deep_offset_runs_out_of_memory.md) | A sort can take 15/32 of a node's memory while it spills, and not 10/32. |
| [A LIMIT over an endless recursion joined to unnest gets 53400](limit_no_longer_stops_a_recursion_beside_a_list.md) | That window holds a count for each different row, and cannot spill. A list that is joined to a further table under a client's `LIMIT` is still sorted whole. |
| [A large `LIMIT` over a `UNION ALL` runs out of memory](limit_over_a_large_union_runs_out_of_memory.md) | None for what fitted. |
| [Of two `REFRESH CAPTURE`s that overlap, one gets `40001` and is not tried again](lone_refresh_is_not_retried_after_a_conflict.md) | The work is done again, and the lost attempt is listed as failed. |
| [An expression over texts of more than 16 kB a row got `53200`, though its result was short](long_intermediate_texts_are_refused.md) |  |
| [A text file on S3 that took over three minutes could never be loaded](long_read_from_s3_always_fails.md) |  |
| [One long text in a table kept its captures from being made](long_text_in_table_refuses_capture.md) | Conditions on such a column are not decided by its range. |
| [A long text on the way to a result is refused if the query has it twice](long_text_that_is_written_twice_is_refused.md) |  |
| [A condition failed on rows that a materialised query had left out, if another `WITH` query used it](materialized_query_inside_another_is_no_fence.md) | That of a fence, in those places. A stored capture that says `MATERIALIZED` and now gets a fence is bound to another plan, so it is rerun until it is refreshed: see `unfenced_capture_is_refused`. |
| [After `RIGHT JOIN … USING` of a `character`, a query grouped by the right side could not show the merged column](merged_character_is_not_its_right_side.md) |  |
| [A folder table with `month=10`, 11 and 12 can no longer be read once `month=01` arrives](month_01_breaks_a_folder_table.md) | While the guess differs from the table's type, each statement passes once over the list of files. |
| [A `SELECT` with neither columns nor `FROM` was refused in some places](more_small_differences_from_postgresql.md) |  |
| [A named scenario that read a view was accepted, and failed at every use](named_scenario_cannot_read_a_view.md) |  |
| [After `ADD COLUMN`, a named scenario got `XX000` if a later statement read its capture](named_scenario_gets_an_internal_error_after_add_column.md) |  |
| [The reference says that anyone can use a named scenario, but it takes a grant](named_scenario_is_not_for_anyone.md) |  |
| [A new column in a linked table stopped scenarios](new_column_in_a_linked_table_stops_scenarios.md) | A statement that picks rows by a newer column, or computes in a type that has changed, still gets `WI001` if a foreign key depends on it. |
| [A view of a sweep whose `COMPARE` selects the input cannot be read](new_view_of_a_sweep_over_a_compare_cannot_be_read.md) | Such a question goes by the columns of each use. |
| [No capture could be made while `pg_temp` was first in the search path](no_capture_while_pg_temp_is_first.md) |  |
| [An older capture that is in doubt cannot be read once its tables are dropped](older_capture_in_doubt_is_lost_with_its_tables.md) | An accepted capture may give a number in place of an error. |
| [ON CONFLICT after a bare select list is a syntax error](on_conflict_after_a_select_without_from_is_a_syntax_error.md) |  |
| [ON_ERROR ignore fails the whole load for one NaN, inf or 'infinity', though it is there to leave out "each row with a value that its column cannot hold"](on_error_ignore_fails_on_nan_and_infinity.md) |  |
| [One `REFRESH` of many captures takes a table past its bound on captures](one_refresh_passes_the_bound_on_a_tables_captures.md) |  |
| [A subquery failed though a one-time test that is written after it is false](one_time_test_comes_after_a_subquery.md) |  |
| [A one-time test failed in a branch or a side of a join that PostgreSQL rules out while it plans](one_time_test_fails_in_a_part_that_is_ruled_out.md) | Where PostgreSQL does make the test beside such conditions, it raises its error here only if some row asks for it, as in version 0.2.2. |
| [A subquery was run though an earlier one-time test had failed](one_time_test_overtakes_its_guard.md) | Over no rows such a test raises no error, as in 0.2.1. That is part of `inner_one_time_test_raises_no_error`. |
| [A Delta table with a column of a user-defined type cannot be read](one_unknown_type_makes_a_lake_table_unreadable.md) |  |
| [`ONLY (t AS x)` was accepted, and a table named `only` took no list of columns](only_takes_an_alias_in_its_parentheses.md) | An error about such a table points at the parenthesis before it. |
| [array_agg beside a series gets 22P02 for a subquery's cast that a CASE guards](order_of_runs_computes_a_guarded_value.md) | Such a column is computed three times where the order of runs shows. |
| [Ordinary CSV files were refused, and their errors named no cause](ordinary_csv_files_are_refused.md) |  |
| [A capture that version 0.2.1 made with gates was doubted, since gates are now put elsewhere](other_gates_put_a_capture_in_doubt.md) |  |
| [Of two replacements of a new name that overlap, the later breaks the views over the earlier](overlapping_replace_cuts_a_view_off_its_capture.md) |  |
| [`SET $p` was refused before a statement whose question reads no capture with `$p`](parameter_is_refused_before_a_statements_question.md) |  |
| [The parameters of `CREATE CAPTURE` were described as text](parameter_of_a_new_capture_is_described_as_text.md) |  |
| [Parquet with a dictionary of decimals or booleans was refused](parquet_dictionaries_are_refused.md) |  |
| [A Parquet file of 220 kB, with 16,000 structs of 400 flags, cannot be loaded or queried on a node of 512 MiB: 53200](parquet_of_repeated_nested_values_runs_out_of_memory.md) | The pages of lists, and the dictionaries of texts, are unpacked twice. |
| [The Parquet file that `COPY … TO 'x.parquet.gz'` writes cannot be loaded](parquet_that_is_named_gz_cannot_be_read_back.md) |  |
| [Beside a table, `pg_class` is said not to exist](pg_class_beside_a_table_does_not_exist.md) |  |
| [A plain load from files conflicted with a `TRUNCATE`](plain_load_conflicts_with_a_truncate.md) | A stored byte for each file. |
| [Two plain `COPY`s of one file conflict, if `NEW_FILES` has ever taken a file of that name](plain_loads_conflict_over_a_file_that_once_was_new.md) |  |
| [A prepared query on `pg_catalog` failed if it had an alias of over 63 bytes](prepared_long_alias_on_pg_catalog_fails.md) |  |
| [A prepared statement gets a protocol violation after its table has gained or lost a column](prepared_statement_breaks_the_protocol_after_ddl.md) |  |
| [After a role is granted, an open connection is still refused the description of the role's view](prepared_statement_is_refused_a_view_after_its_role_is_granted.md) | One look-up of the user for each description, usually without I/O. |
| [`has_table_privilege('public', …)` got `42704`](privilege_functions_do_not_know_public.md) |  |
| [A scenario that halves the price of calls during a promotion is refused if it has five million calls, and its dates come from a table of one row](promotion_from_a_table_of_one_row_is_refused.md) | A row with several partners now takes the least partner, as under equal keys, and no longer the least new values. The old way, and so the refusal, remains for over 1,000 candidates, for several under a condition that can fail, and for a subquery that gives a value. |
| [psql's `\password` always failed](psql_password_is_refused.md) |  |
| [`PURGE` still stops at a dropped column that only a `*` took, after an earlier change of columns](purge_still_stops_at_a_column_that_only_a_star_took.md) |  |
| [A capture over a view that `DROP COLUMN … CASCADE` has spared cannot be purged](purge_stops_at_a_view_that_cascade_spares.md) |  |
| [A query was refused in its own turn, because others took the room out of theirs](query_is_refused_in_its_turn_while_others_are_served.md) | A query that can never find room is refused later while others in line do. |
| [A question in parentheses was a syntax error after `USING`](question_after_using_is_a_syntax_error.md) |  |
| [A statement's question went by the grants of the pinned version](question_goes_by_the_pinned_versions_grants.md) |  |
| [A question in a sweep could not read the sweep's input](question_in_a_sweep_cannot_read_its_input.md) | The numeric columns of a question that reads an input are described without a scale. |
| [A question in `FROM` could not read a view, and `SEEK` took no quoted target](question_in_from_cannot_read_a_view.md) | A question in `FROM` is parsed once more. |
| [A statement's question is refused if two captures have different versions of its table](question_is_refused_beside_captures_of_two_versions.md) | It runs once for each capture that takes its statement in. |
| [Grouping sets with `k + 2` beside `k + '2'` were refused](quoted_number_makes_a_twin_key.md) |  |
| [A few rare uses of parentheses are syntax errors](rare_parentheses_are_refused.md) |  |
| [Some valid SQL was called a syntax error](rare_syntax_is_called_an_error.md) | A text that has both such a form and a real mistake gets `0A000`. A form that is not listed there still gets `42601`. |
| [A read-only transaction could not write to temporary tables](read_only_refuses_temporary_tables.md) |  |
| [Layers of subqueries that can fail were refused as too complex](recipes_make_a_plan_too_large.md) | Such a statement is bound twice, and may fail on a row that it drops. Four to six such layers, with several conditions each, still take up to ten times as long to plan as in 0.2.1. |
| [`whatif cluster recover` told the operator to drop names that no statement knows](recovery_lists_internal_names.md) |  |
| [A recursive query's step fails where PostgreSQL never runs it](recursion_fails_though_nothing_reads_it.md) | None. A side that only its data make empty still spares the other nothing, where PostgreSQL's plan may. |
| [A lake's view with an unrelated `*` or list of names breaks when another column goes](refresh_columns_breaks_a_view_with_any_list_or_star.md) |  |
| [`REFRESH COLUMNS` breaks every view of a table whose lake has dropped a column, though no view reads that column](refresh_columns_breaks_views_of_other_columns.md) |  |
| [A refresh crashes on a grouping over a `UNION ALL`](refresh_crashes_on_groups_over_a_union.md) |  |
| [A refresh crashed once a lake had lost a group's least value](refresh_crashes_when_a_lake_loses_an_extreme.md) |  |
| [A refresh fails on terms that hold a percentile or a mode](refresh_loses_track_of_a_percentile.md) |  |
| [After a `GRANT` on a table, the next refresh of each of its captures starts afresh](refresh_starts_afresh_after_a_grant.md) |  |
| [WHY NOT was refused for a query that had one of the names which relaxed SQL adds](relaxed_sql_takes_the_querys_names.md) |  |
| [WHY NOT was refused where a subquery had the `*` of a relation that relaxed SQL numbers](relaxed_sql_widens_an_outer_star.md) |  |
| [A rerun of long rows did not shrink its waves](rerun_of_long_rows_does_not_shrink_its_waves.md) | A wave that does not fit is run again. |
| [Under a scenario that is not declared, `WHY NOT` gives `53400` where only one operator can affect the row](rerun_why_not_gives_up_on_idle_operators.md) | One more run for each operator, in a search by reruns. |
| [After a restore into another number of shards, a scheduled capture over a view never refreshes itself again, and `PURGE` fails on it](restore_into_other_shards_stops_a_schedule.md) |  |
| [UPDATE … RETURNING gets 0A000 if a subquery sums floats, though the stored value is a right answer](returning_is_refused_beside_a_sum_of_floats.md) | None: the other tables are read once, and no longer twice. |
| [RETURNING gets 0A000 beside row_number(), DISTINCT ON or an ordered string_agg, if their table merely has a column of plain numeric](returning_is_refused_beside_an_unread_numeric.md) |  |
| [A pattern on S3 is refused if another key under its folder has two slashes in a row](s3_key_with_two_slashes_fails_a_pattern.md) |  |
| [With only a named scenario in the search path, no capture was found](scenario_alone_in_search_path_finds_nothing.md) |  |
| [A declared scenario whose subquery counts a captured table's rows was refused once that table was dropped](scenario_cannot_count_a_dropped_table.md) | One more stored column for each folded table of variables. Where the counts are needed, the time grows with the dropped table's rows: 0.25 s for 12 million. Under `count_changes = on` that is so for every scenario, which was before answered at once, with a notice that its rows could not be counted. |
| [A named scenario with fee(n) gets 42883 "fee(numeric) does not exist" once n becomes a numeric, though that function exists. 0.6 answers](scenario_fails_once_its_column_is_widened_to_another_overload.md) | Such a call is written out with several definitions, as in 0.6. |
| [A schedule stopped once a view with a harmless `*` was made again over a new column](schedule_stops_at_a_view_made_again_with_a_harmless_star.md) | Listing such a capture binds it twice. The schedule still stops if a table was also renamed, or a column dropped, since the last refresh. |
| [A second change of a table's columns stops the `PURGE` of a capture over its view](second_change_of_columns_stops_a_purge_over_a_view.md) | A capture's entry has its views' texts once more. |
| [A join without rows failed on an unread column of the second of two materialised queries](second_unread_query_fails_beside_an_empty_join.md) | Otherwise the unread columns of the second query raise no error, as in version 0.2.2. |
| [A new cluster waits for `cluster init` if a seed is spelt otherwise than its `--peer`](seeds_by_host_name_no_longer_found_a_cluster.md) |  |
| [`SEEK` failed at a value that it had passed over](seek_fails_at_a_value_that_it_passed_over.md) |  |
| [`SEEK` refused a median, or any other float](seek_refuses_a_median.md) |  |
| [`generate_series` was refused in the select list of `DISTINCT ON`](series_under_distinct_on_is_refused.md) |  |
| [A session with 64 cursors could neither fetch nor roll back](session_with_64_cursors_can_neither_fetch_nor_roll_back.md) |  |
| [`SET SCHEMA` to a table's own schema got `42P07`](set_schema_refuses_the_tables_own.md) |  |
| [A division that an `OR`'s branches share was tested before their guards](shared_division_leaves_its_guard_behind_in_the_or.md) |  |
| [`SHOW POLYNOMIAL` doubled with each step](show_polynomial_doubles_with_each_step.md) |  |
| [A large join was refused for memory under `shrink_thresholds`](shrunk_thresholds_refuse_a_join.md) | Tests that shrink the thresholds over larger tables cross fewer boundaries of batches. |
| [A shuffled join or `DISTINCT` aggregate of long values is refused for memory](shuffled_long_rows_do_not_spill.md) | A large shuffle makes more and smaller segments on a small node. |
| [`SKIP` refused a file of CR lines whose only row had a quoted LF](skip_takes_a_quoted_line_feed_for_a_line_end.md) |  |
| [A slow upload over HTTP keeps the room of its long statements](slow_upload_does_not_give_way_to_a_long_statement.md) |  |
| [Six small faults of the workbench](small_faults_of_the_workbench.md) |  |
| [Four rare requests on `pg_catalog` were refused by the fixes of others](small_new_refusals.md) | A misspelt name in those schemas is NULL too. [Two other new refusals](harmless_changes_are_taken_for_conflicts.md) stay. |
| [A sort under a `LIMIT` of up to 100,000 cannot spill](sort_under_a_large_limit_cannot_spill.md) | The first 10,000 rows of 1 kB now take a whole sort. |
| [A join under `ORDER BY` and `LIMIT` failed on an unread column in a row that PostgreSQL does not reach](sorted_join_under_a_limit_fails_on_an_unread_column.md) | Where PostgreSQL does sort such a join, the unread column raises no error, as in version 0.2.2. |
| [pandas' categories, UUIDs, and a pattern beside a lake table were refused](sound_parquet_files_and_patterns_are_refused.md) |  |
| [sources() ran out of memory numbering the twins of a table that has none](sources_sorts_a_table_without_twins.md) | That aggregate. A table that has twins is still sorted. |
| [A stable expression without columns failed though there was no row](stable_constant_fails_without_rows.md) | An expression that has a stable call is copied before it is folded. |
| [A capture's statement failed on today's rows if a later one had a question](statement_before_a_question_fails_on_todays_rows.md) |  |
| [A capture's statement is refused before a question, once its column or table has changed](statement_before_a_question_still_meets_todays_table.md) | `SHAPLEY` as such a question still binds them itself, since each subset has others before them. |
| [A statement of just 2 MiB was refused as longer](statement_of_just_2_mib_is_refused.md) |  |
| [A statement's question does not know a column by its captured name](statements_question_does_not_know_a_columns_former_name.md) | As in a plain subquery, a bare former name that another table beside it has too is now ambiguous. |
| [A statement's large question was held once for each capture](statements_question_is_held_once_for_each_capture.md) | Such a question is asked again wherever it is needed again. |
| [A named scenario's `INSERT … SELECT *` failed after any change to its table](stored_insert_with_a_star_fails_after_an_alter.md) |  |
| [A view, capture or scenario that version 0.2 stored failed if its text was now refused](stored_text_of_0_2_is_refused.md) | Each text that is not marked is tokenised once more on each node. `whatif.captures` shows the new spelling. |
| [A scenario gets 23503 for a key that exists today and in the asked capture, if any subquery reads an older capture of the parent](subquery_over_an_older_capture_loses_the_parents_key.md) |  |
| [The ALLOW line that a rerun suggested did not parse](suggested_allow_line_does_not_work.md) |  |
| [The line that was suggested for a parameter outside its domain got 42710 from ALTER CAPTURE](suggested_parameter_line_is_refused.md) |  |
| [A sum with 200 operators was refused for having more than 200](sum_with_200_operators_is_too_complex.md) |  |
| [A sweep whose axis reads a captured lake gets `WI001` once the captured files are gone](sweep_is_refused_once_its_axis_lake_has_moved_on.md) |  |
| [A sweep got `42P01` for a table whose capture only its axis read](sweep_loses_a_table_whose_capture_only_its_axis_reads.md) |  |
| [A sweep missed its input in a call's string](sweep_misses_its_input_in_a_calls_string.md) |  |
| [A sweep overlooked an input that its named scenario used](sweep_overlooks_a_named_scenarios_input.md) |  |
| [A sweep refused a large whole parameter that it had described as `numeric`](sweep_refuses_a_large_whole_parameter_that_it_described_as_numeric.md) |  |
| [A sweep over quoted dates or NULL failed with a type error](sweep_refuses_quoted_values.md) |  |
| [A sweep describes its parameter as numeric, and then refuses a fraction for it](sweep_refuses_the_fraction_that_it_described.md) |  |
| [A sweep still refused a fraction that two statements read](sweep_still_refuses_a_fraction_that_two_statements_read.md) |  |
| [`TABLE pg_stat_activity` was a syntax error](table_of_pg_catalog_is_a_syntax_error.md) | A query on `pg_catalog` is cut into tokens once more. |
| [With `--etcd`, a table with about forty captures could be neither purged nor dropped](table_with_forty_captures_cannot_be_purged.md) | Such a commit is tried again whenever any other change comes between its two steps. |
| [Once 800 clones with long names pin a table, it can be neither revoked nor dropped](table_with_many_clones_takes_no_revoke.md) | The same. |
| [Three windows over 110 MB got `53200` on 256 MiB](three_windows_no_longer_fit_a_small_node.md) |  |
| [Three windows over a small table with text were refused for memory](three_windows_over_text_run_out_of_memory.md) | Text that is a small part of its buffers is copied once more before a sort. |
| [`statement_timeout` counted the client's time between two fetches](timeout_runs_while_a_portal_rests.md) |  |
| [`unreachable_timeout` was ignored if it was set in the course of a transaction](timeout_set_in_a_transaction_is_ignored.md) |  |
| [A time that ends in a zone's abbreviation gets `22007`, and PostgreSQL loads it](timestamp_with_a_zones_abbreviation_is_called_invalid.md) | As in PostgreSQL, `IST` is Israel's time and `CST` is Chicago's. |
| [trace() fails on rows that WHERE keeps away from a series or jsonb_array_elements](trace_fails_on_a_guarded_list.md) | Such a trace is tried five times. The row is counted as dropped by the join to the list, which it meets before `WHERE`. |
| [`trace()` fails if its condition reads a value that a filter guards](trace_fails_on_a_value_that_a_filter_guards.md) |  |
| [Two broken checkpoints stop a Delta table](two_broken_checkpoints_stop_a_delta_table.md) | A log that cannot be read for another reason is tried up to nine times. |
| [`tstzrange '[…)'` is a syntax error](typed_literal_of_a_range_is_a_syntax_error.md) | None. With a schema before the type, it still has to be written as a cast. |
| [A granted view is refused beside a scenario, because an overload that it does not call reads the scenario's table](uncalled_overload_stops_a_view_from_lending.md) | A view of 0.6 is still refused so, until it is made again. |
| [A capture that an older version made without a fence was refused once its tables were gone](unfenced_capture_is_refused.md) | While its tables are there, its scenarios are rerun until it is refreshed. From its terms, a scenario may fail on a row that the join drops, as it did before. |
| [A capture of version 0.2 with an IN behind a guard was refused once its tables were gone](unguarded_capture_of_0_2_is_refused.md) | From its terms, a scenario may fail on a row that the guard turns away, as it did in 0.2. |
| [A constant failed in a filtered aggregate that PostgreSQL drops](unneeded_aggregate_fails_on_a_constant.md) | Each aggregate's argument is folded once more while it is bound. |
| [`--unreachable-timeout-s` did nothing for statements](unreachable_timeout_flag_is_ignored.md) | Whoever gives the flag less than 10 now has statements refused that much sooner. |
| [A constant fails in the unread column of a subquery that limits or picks its rows](unread_constant_fails_under_a_limit.md) | A sorted query's columns that can fail are folded once more while it is bound. |
| [An import, export or backup folder that could not be read gave `42501`](unreadable_folder_is_called_forbidden.md) |  |
| [An unused `WITH` query failed on a constant under `EXISTS`](unused_with_fails_in_exists.md) |  |
| [Updating a temporary table again and again uses up its user's quota](updated_temporary_table_fills_its_quota.md) | A transaction that writes to a temporary table usually takes two more round trips to the catalog. A replaced file counts for as long as one of the same write is in use. |
| [A function of 0.6 with `FROM customer WHERE id = customer` fails after the upgrade](upgrade_breaks_a_function_whose_parameter_has_its_tables_name.md) | `CREATE CAPTURE` takes two forms that PostgreSQL refuses, since nothing in a capture's text tells its age. A script that makes such a function or view again still has to be changed. |
| [The upgrade from 0.4 refuses a sound `COMPARE BY` beside an unrelated list of names](upgrade_refuses_a_compare_by_beside_a_values_list.md) |  |
| [After the upgrade, a scheduled capture stayed in doubt while its tables were quiet](upgrade_shuts_out_the_readers_of_a_scheduled_capture.md) | Each such capture is made afresh just after the upgrade. |
| [An accepted capture got `WI001` once its lake had let a file go](upgrade_silences_a_capture_whose_lake_has_moved_on.md) |  |
| [An upload that was refused before its statements ran got a broken pipe, and not its error](upload_with_a_long_statement_gets_a_broken_pipe.md) |  |
| [`INSERT … VALUES … LIMIT` was a syntax error](values_with_a_limit_cannot_be_inserted.md) |  |
| [A view of a capture cannot be replaced by its own text once the capture's types have changed](view_cannot_be_replaced_after_its_captures_type_changes.md) | A replacement binds the old view too. |
| [`CREATE OR REPLACE VIEW` is refused when a factor goes from 0.9 to 0.95](view_cannot_be_replaced_with_another_factor.md) | A replacement that changes the length of a `varchar` is refused now, as in PostgreSQL. |
| [Dropping or retyping a column that a view has never seen breaks the view for good](view_dies_when_later_column_changes.md) |  |
| [A view's question is refused after a column is renamed and renamed back](view_is_refused_after_a_rename_and_back.md) | None of its own. |
| [A view is refused after a reload of a table that its scenario does not change](view_is_refused_for_a_table_that_its_scenario_leaves.md) | None of its own. |
| [A user who may write to a table and read a view of it cannot do both in one statement](view_lends_nothing_to_a_write_to_its_table.md) |  |
| [A view whose query has a constant that fails could not be made](view_of_a_failing_constant_is_refused.md) |  |
| [A view that `DROP COLUMN … CASCADE` spares may not be readable by a write or a scenario](view_that_cascade_spares_can_only_be_selected.md) |  |
| [A view that takes the columns of `what_if()` by name is refused once they move](view_that_names_what_ifs_columns_is_refused_once_they_move.md) |  |
| [A view with a column called `scenario` was refused after a reload](view_with_the_word_scenario_is_refused.md) | None. [It still does not look into the scenario](view_is_refused_for_a_table_that_its_scenario_leaves.md). |
| [`what_if()` refused to set a parameter of a capture that its statements read](what_if_refuses_a_parameter_of_a_capture_that_it_reads.md) |  |
| [WHY NOT gets 22P02 for a cast in a lateral subquery that WHERE guards, though the capture answers](why_not_fails_on_a_guarded_cast_in_a_lateral_subquery.md) | Such a question is searched twice. |
| [WHY NOT gave 53400 where only one of many operators could affect the row](why_not_gives_up_on_a_question_that_can_fail.md) |  |
| [Where a filter guards a cast, WHY NOT does not tell that a customer is missing because she has no usage](why_not_hides_a_missing_partner_behind_a_guarded_cast.md) | Up to eight narrow queries for such a `no_source`. |
| [With WHY NOT in ALLOW, a query that runs could not be captured](why_not_makes_the_capture_fail.md) | Such a capture needs its pinned versions for `WHY NOT`. |
| [`WHY NOT` is refused for a capture that calls `age()` with one argument, even about a row that is present](why_not_refuses_a_query_with_age.md) |  |
| [WHY NOT under a scenario that is not declared got WI001, though the same WHAT IF was rerun](why_not_refuses_undeclared_scenarios.md) | Each set of operators that such a search tries is a rerun. |
| [A table of 1,200 columns with long names can never be purged, so its deleted rows cannot be erased](wide_table_can_never_be_purged.md) |  |
| [A window over many small partitions could not spill](window_over_many_partitions_cannot_spill.md) | One partition still has to fit. On a node of 256 MiB, a plain `ORDER BY` of those 120 MB into a new table can still get `53200`. |
| [The workbench compared nothing if a key with a fraction and an `integer` each tell the rows apart](workbench_compares_nothing_beside_an_integer.md) |  |
| [The workbench cannot upload a file with 400 long headings](workbench_refuses_a_file_of_many_long_headings.md) |  |
| [The workbench refused a Parquet file with a NaN in pandas' notes](workbench_refuses_parquet_with_a_nan_in_its_notes.md) |  |
| [The workbench refused a sweep from `-20%`, and saving a scenario that was built on](workbench_refuses_plain_input.md) |  |

## Mended: too slow

| Bug | What the fix costs |
|---|---|
| [After a loss, the lost node's shards are led by nodes that lack them, and answered without circuits](a_lost_nodes_work_goes_to_nodes_without_its_data.md) | None. As many copies move as before. |
| [A scenario that waits for its level waits over 4 s for a silent node](awaited_level_waits_for_a_silent_node.md) |  |
| [A circuit is ten times slower than a scan when most of an outer join's partners go](circuit_is_slower_than_a_scan_when_most_partners_go.md) | None is known. |
| [Circuits that do not all fit are built again and again, and refreshes wait](circuits_that_do_not_fit_starve_refreshes.md) |  |
| [The first WHY NOT about one account cost seven reruns](first_why_not_costs_ten_reruns.md) | Up to four scans of two columns, in a first question that would otherwise have run the whole query. |
| [A query with very many subqueries that can fail ran for a long time on a few rows](gated_plan_of_many_subqueries_is_slow.md) |  |
| [A query with nested subqueries that could fail never ended](gates_of_nested_subqueries_multiply.md) | Such a subquery may fail though no row asks for it. |
| [One note of 2 MB among 300,000 short ones makes a Parquet file, as pyarrow writes it by default, many times slower to query and to load](one_long_text_makes_a_parquet_file_crawl.md) | Such a column's pages are decompressed twice. |
| [A percentile of a large group is found on one node](percentile_of_a_large_group_is_on_one_node.md) |  |
| [Calls are rated by their longest prefix](repricing_one_prefix_costs_more_than_the_rerun.md) | About 30 bytes for each pair, and 5 for each row of the series. Without a circuit the scan still takes three times the rerun, since its side check joins everything again. |
| [Loads from S3 fetched too much, and gave up within seconds](s3_loads_waste_requests_and_give_up_early.md) |  |
| [If a capture of invoices has their lines as JSON, the sum of its totals under a price cut takes 14 to 20 times its rerun](scenario_builds_json_that_nobody_reads.md) | A further circuit, and a scan for the first such `SELECT`. A capture whose `ORDER BY` is not of groups still computes all its columns, to break ties. |
| [A declared scenario that changes 300 of 500 rates, a statement each, takes 10 ms](scenario_of_many_statements_crawls_under_a_check.md) | A scenario that does break a constraint takes a pass for each halving. Statements are still checked apart if they set a unique key, compute a foreign key, or take turns with other kinds of statement under one. |
| [A small result that was thought large is gathered one shard at a time, so a rerun with percentiles does not end on 200 machines](waves_stay_as_small_as_they_were_guessed.md) | One wave may be computed twice, where late shards have far more rows than early ones. |
| [Writes wait a second or two when a voter stops cleanly](writes_wait_for_a_stopped_voter.md) | A voter's node takes 2 to 3 s to stop, where another takes 1.2. |

## Mended: faults of the checks

| Bug | What the fix costs |
|---|---|
| [The fuzzer's judge reports a right answer at seed 21300152](fuzzers_judge_takes_an_unused_views_table_for_captured.md) |  |
| [The lab's power cut could zero a file that had been synced](labs_power_cut_zeroes_synced_files.md) | A disk's image does not shrink, and can take 2 GiB. |
| [The test of dying relays can end before one of them has shards again](test_of_relays_races_a_nodes_return.md) |  |
| [The judge of `WHY NOT` relaxed a condition in a pinned subquery](why_nots_judge_relaxes_a_pinned_subquery.md) |  |
