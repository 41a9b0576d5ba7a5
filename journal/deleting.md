# Every place that deletes, and what guards it

A second reader went through each call in the workspace that unlinks, truncates, overwrites or renames, and each place that
strikes off a member or moves a shard. *Simulated* means `simulation/assortment.rs`, which fails if any removal leaves a named
segment with under three copies, or health is 0 while one has fewer. *Read* means that no case was run.

| Place | Guard | Tried | Found |
|---|---|---|---|
| Garbage (`Repair::pass`) | A believed view, all manifests read, the write ended, nothing superseded or proposed lists it | Simulated, with seven false catalogs; a view older than a forgetting | `forgotten_view_collects_new_writes`, `late_swap_names_collected_files` |
| The same, for a store that has moved | The cluster's claim, the lock | A store in a new folder, in another cluster's, in two at once | `store_is_judged_by_another_catalog` |
| Surplus (`Surplus::shed`) | All holders confirm under one map | Simulated, with joins, clones, twins, retirements, substitutes | |
| A retired node's store (`Repair::shed_all`) | A fresh view has it as retiring, and three nodes that stay confirm under that map | Simulated. Run: two at once beside open writes and a temporary table; a kill at the tombstone; a node that was away; a disk lost just then, whereupon the files stayed | |
| Temporary tables | Their write is open | Simulated; stores emptied in turn | `temporary_files_are_repaired_only_when_the_map_changes` |
| Scratch (`ScratchWrites`) | Its node denies it, or is silent and down | Read. A stale map can cost a statement one copy, and nothing stored | |
| Superseded manifests (`unread_manifests`) | No lease holder pins it, and all have seen it go | Simulated by `transactions.rs` | |
| Pins, borrowed files, `PURGE` | They only change names. A commit expects each source to be live | On one, three and five nodes: see below | `purge_succeeds_beside_a_lost_manifest` |
| Quarantine: in, back, trimmed | Same inode; hash; a verified copy is here | The only copy was damaged, kept across a restart, mended and taken back. `PURGE` removed it, alone and on three nodes. Read: their races with `publish` and `remove` | |
| `unfinished/`, `checks/`, ballast | The lock. None holds the only copy of anything | Read | |
| Spills | DataFusion's own folders, under the node's locked folder | Read | |
| Small files, the lone catalog | Written aside, synced and renamed. A new catalog is not believed by a claimed folder | Read | |
| The lone catalog, written anew by `PURGE` | The same, under the catalog's lock. Nothing is committed until the folder is synced | Every test that purges. Beside a writer, 31 faults were aimed at it: a kill or an error at its writes, syncs and rename, and power cuts after the rename. No row was lost. After an error the purge ends with `WI004`, and has refreshed no capture | |
| Credentials | Refused if the folder has some | Read | |
| Striking off (`strike_off`) | Retiring, no lease, no shards, and drained or no copy missing | Simulated: the victim itself retires, before or after its fault | |
| Handing over, substitutes | Three copies on nodes that stay | Simulated; a segment that fits nowhere | `large_file_keeps_small_ones_from_substitutes` |
| Moving shards (lost, ailing, joining) | Only the map changes. Files go as surplus | Simulated | `simulated_read_takes_over_two_seconds` |
| The number of shards | Fixed at founding. `--shards` is not looked at again | Read | |

A fourth reader took the voters' logs, the members and the catalog's own records.

| Place | Guard | Tried | Found |
|---|---|---|---|
| A log is deleted (`Voter::discard`) | The history has its last reign up to its end, or it has never been seen to vote. Any other is set aside | Read, for each caller: replaced, founding, joining, a damaged database | |
| A log that was set aside is replaced | Only the last unproven one. A refuted log, or one that a recovery has touched, gets a new name | Read | |
| A log is shortened (`log::shrink`, `log::commit_all`) | Only zeros go. What follows a damaged record is kept beside it | Read | |
| A log is given up (`observe`, `recover`) | A mark rules it out, or an operator's recovery has chosen the best that answers | A recovery that dies after etcd's election, and then a better log | `unfinished_recovery_makes_its_log_look_best` |
| Marks, which can stop every voter | Taken only from the catalog's own voters and nodes | Another cluster at a voter's address; its notice to an empty node | `strangers_voter_makes_a_margin`, `strangers_notice_stops_a_sound_cluster` |
| A voter is removed (`next_step`) | Most voters work, and its successor votes or its log is of no use | Read, with retirements down to three nodes | |
| The digest is made anew (`Audit::tidying`) | The stamps and a sign show version 0.2 | Simulated; upgrades and downgrades with the real programs | `damage_to_two_stamps_passes_for_version_0_2`, `lone_catalog_is_refused_after_going_back_to_0_2` |
| Proposers, heartbeats, the records of writes | Every member has seen them, or theirs is struck off | Read | |
| etcd's history is compacted | Nothing reads it but the comparison of voters | Read | |

An empty node at a member's address is taken for that member's replacement by any cluster whose credentials it has, whatever its seeds. So two
clusters that may come to share an address need credentials of their own.

**A forgotten failure** was first left as a way in theory. It has since been shown and mended: `late_swap_names_collected_files`.

**A third reader** started folders of 0.2 and 0.2.1 whose store was on a disk of its own: full, with half a claim, with a damaged one,
moved behind a link, after `recover`, and under the old program again. All served. Six sessions ran some 3,000 random statements on
temporary tables, with blocks, savepoints, renames, failures, timeouts and `PURGE`, and with pauses for collection. No row was lost,
and no file was left. Both were on a lone node.

**A fourth reader** attacked pins and `PURGE` with cases, and searched every disk for marked rows. No file went too early.

| Case | What came of it |
|---|---|
| An open transaction, while its table was appended to, renamed, emptied, purged and dropped, and its capture refreshed and dropped | It read all rows, reran the capture, and committed a copy. The files went when it ended |
| A suspended portal of a million rows, across `PURGE` and `DROP` | The same |
| Open transactions, while all other nodes were restarted in turn. A capture's pins, while all were | They read all rows |
| Open transactions on a node that was paused past its lease | Their files were collected. A read and a commit that needed them got `WI002`, a rename `40001`, and nothing was written. A session with a temporary table ended, and health was 0 |
| Idle sessions that had prepared, asked, failed, rolled back or made a temporary view | None kept a file |
| `CREATE CAPTURE`, `ALTER CAPTURE` and `INSERT` beside `DELETE` and `PURGE`, twelve times | Each was refreshed or refused |
| `PURGE` while one node was repaired and another was down | Both had lost the rows soon after they were up |
| A temporary table's files were removed from three disks in turn | Health was 0 only once all copies were back |
| `PURGE` while a manifest was lost | `purge_succeeds_beside_a_lost_manifest` |
| `PURGE` after a retirement | `retired_disk_keeps_purged_rows` |

The merge of concurrent writes, compaction, loads and the last steps of a commit were read again, and nothing was found.

**A fifth reader** ran cases against version 0.2.2, with real processes. No row was lost, and no answer was wrong. Two ways were found for files to stay on
two copies, both kin of `failed_disk_is_never_repaired`.

| Case | What came of it |
|---|---|
| Four sessions' interleaved transactions, held to a model: equal rows and equal files, split keys, partitions, savepoints, changed columns, swapped and rebuilt tables, `PURGE`, captures and reruns, with compaction going on. Thirteen runs of 40 s on a lone node, and two of 150 s on five nodes that were killed, wiped and damaged one at a time | All reads agreed with the model |
| A `PURGE` of twelve captures whose node was killed or paused, before its commit and after its first refresh, or all five nodes were killed. Meanwhile a capture was dropped or replaced, or the table was appended to, renamed or made anew | Each capture answered for one version of its own table. None came back, none lost its new definition, and none was refreshed by a purge that had not committed |
| Nine ways to rebuild or drop a table, each beside another session's `INSERT`, `UPDATE` and `CREATE TABLE` | The other's write was kept each time |
| `COPY` of 20 spellings of a folder or a pattern, of odd names, and of compressed files that were joined or cut short | All rows were loaded, or none with an error |
| A deleted quarantine, and a file that cannot be unlinked | `one_bad_file_stops_a_nodes_repair` |
| A node that reaches only the catalog, while another is lost | `cut_off_node_is_given_shards` |

The removal of stray heartbeats and the second opinion of a holder were read, and have no case but their tests in the simulation.
