# The runs of the promise check

[docs/promises.md](../docs/promises.md) says what the check does, and what holds now. These are its runs, the latest first, failed ones too.

## Circuits, constraints and the upgrade, on 0.6

By a model that wrote none of the code. On the last program, 7f3f2533, every run under faults passed: nothing was lost, and no answer was stale, partial or wrong.
Comparisons with PostgreSQL found thirteen bugs, none of which needs a fault. One still showed there, and [is refused since 56f12cbb](bugs/view_over_what_if_takes_a_later_overload.md). The tester's own scripts are not in this repository.

After that fix the first five rows below ran again on 56f12cbb, with seeds 880417 to 880419, 2880417 and 3880417, and **passed:** 35 faults, 3,957 answers, 115 refreshes and 68 kills in upgrades and restores.
One change of the program followed, which widens the same refusal. On that, 36569b4a, they passed a third time, with seeds 910233 to 910235, 2910233 and 3910233.

### What is new in the check

The project's recorders have no constraints, `ON CONFLICT`, `RETURNING`, `jsonb`, arrays, ranges or `char(n)` in their loads, and they deal no kills in a migration. So these were written:

| Script | Does | Holds |
|---|---|---|
| Recorder | Four analysts ask seven captures over the new types, often the same at once, while a writer changes the tables and refreshes them. Four more writers race for keys, parents and balances. Faults are aimed at the gate and its successor under a flood, at a refresh, a commit, the leader or a shard's holders. One starves a node until its shards move. | Each answer or violation is PostgreSQL's, on a version that a refresh can have read, and none goes back. Each snapshot keeps the constraints, and has all that was acknowledged and nothing refused. `RETURNING` gives what was stored, and each violation has a cause. Refusals and waits keep the bounds of `promises/`, but a read may be shed in a flood. |
| Upgrade | 4a2a38dc stores 16 captures, with layers, a clone and a schedule, and views, scenarios and grants. It is killed under writes. The migration is killed, and crashes at its steps. Then the older program's backup is restored under kills. | 120 answers, errors and listings are as before, and the captures' are PostgreSQL's, also after further refreshes. No acknowledged write is lost, and no restore is half there. |
| Races | Pairs of writes that exclude each other commit at once through two nodes. Transactions overlap with DDL. | At most one succeeds. What is listed as enforced holds. |
| Keys | Keys of 25 types, in writes and scenarios. Scenarios under narrow classes, across refreshes and drops. | PostgreSQL's rows and errors |
| Sides; images | A cluster is split, its minority recovered, and either side kept. Cold starts with up to two old or empty disks. | The kept side has all that it had. Nothing answers without an acknowledged write. |

Six falsifications were put into one record together: a digit, a stale answer, a lost row, a repeated key, an orphan and a refused write. The judge reported each kind.

### On the last program

The first five rows had six cores to themselves, shared only within a row. The rest shared 20 busy cores, which loosens the bounds on waits.

| Check | Seed (nodes) | Outcome |
|---|---|---|
| Recorder, 400 s | 770151 (7) | Passed: 36 faults, 3,745 answers, 144 refreshes and 595 raced writes. The gate was lost six times, and a node relieved once. Of 339 plans, 208 had circuits and 32 were behind. The longest scenario took 0.53 s with two nodes down, and 0.16 s with all up. |
| Races; keys | 770151 (5 and 1) | Passed: 205 pairs, 542 overlaps, 4,884 statements and 2,940 scenarios |
| Upgrade and restore | 770151 (1, into 1), 770152 (5, into 5), 770153 (3, into 5) | Passed, with 68 kills. The first met no crash at a step, and in the third no kill cut the restore short. |
| `promises/`, from 4a2a38dc: both episodes on gates, `two_down` and `change_interrupted` | 2770151 (7) | Passed |
| `promises/`, the deck for 170 s | 3770151 (7) | Passed |
| Upgrade and restore | 770170 (1, into 1), 770171 (5 with a voter away, into 3) | Passed, with three crashes at steps |
| Recorder, with 200,000 events in 256 MiB | 770160 (5) | Passed: 14 faults, 621 answers and at least 94 evictions of circuits. It got through only ten refreshes in about 200 s. |
| Sides; images | 770161 (5); 770162 (5) | Passed |
| A backup with constraints and the new types, into other numbers of shards | 770163 (1 and 3) | Passed, with 440 outcomes |
| Exports and backups on a stand-in for S3 that fails at random | 770164 (1) | Passed |
| A stand-in for Iceberg's REST catalog: rollbacks, branches, tables made again, outages | 770165 (3) | Passed, with 24 histories |
| Expressions in views, functions, captures, scenarios, `relaxed_sql` and `RETURNING` | | Passed, with 2,321 checks. `RETURNING` refuses a subquery with an ordered aggregate. |
| The scripts of the first twelve finds, and variants | | None of the twelve shows. **A variant does:** the last row of the finds. |

### Earlier runs

| Program | Check | Seed (nodes) | Outcome |
|---|---|---|---|
| dfe0f40d | Recorder | 4101, 4102 (7) | Passed: 33 faults and 3,795 answers. The judge crashed at first on 4101, for a mistake of its own. |
| dfe0f40d | Recorder, with 200,000 events in 256 MiB | 4103 (5) | **Failed** to reach a circuit that is behind. It got through four refreshes, of which one took 59 s on starved cores. Its 193 answers were right. |
| 4f2b0572 | Recorder, with starved nodes | 4104 (7) | Passed: 1,559 answers, and three nodes relieved |
| dfe0f40d | Upgrade and restore | 4201 (1) | **No verdict.** The script sent a query that is refused. |
| dfe0f40d | Upgrade and restore | 4203 (5, into 3) | **Failed, for the script's mistake.** It took 12 shards for as many as 20, and so did not expect stale captures. A listing without `stale` is now compared there. |
| dfe0f40d | Upgrade and restore | 4202, 4400 (1), 4401 (5), 4402 (3) | Passed |
| dfe0f40d | `promises/`, as in the two rows above | 2004400, 3004400 (7) | Passed |
| dfe0f40d | The golden scripts, cut in two by an upgrade or a restore | 4301, 4302 (1) | 301 cuts. Eight outcomes differed, all errors that an older capture raises only after its refresh, as the changelog says. |
| dfe0f40d | Keys | 1 (1) | **Failed**: the first two finds. Seeds 2 (3) and 3 (1) passed without those shapes, and 4 passed with them on 4f2b0572. |
| dfe0f40d | Races, overlaps, narrow classes, other shards, expressions | 1, and 2 for the races | Passed |
| dfe0f40d | Sides | 1, 5, 6 (5), 2 (7), 3 (8) | Passed. In 3 each side lacked files, so little could be compared. |
| dfe0f40d | Sides | 4 (8) | **No verdict** in 900 s. It split four from four, and the script waited out each refusal. |
| dfe0f40d | Images | 1 (3), 2 (4), 3 (5) | Passed |
| dfe0f40d | Racing upserts by prepared statements, pipelines and HTTP; the new types in binary | 1 (1), 2 (3) | **No verdict.** An error at a pipeline's `Sync` leaves psycopg's connection unusable, as it does with PostgreSQL. Seeds 3 and 4 connected again, and passed, though psycopg ended some of their clients. |
| 662dca84 | Iceberg | 1, 2 (1) | **Failed, for the script's mistakes.** It took failed refreshes' rows for the capture's, and then a documented `42702` for a wrong answer. |
| 47b4037f | S3 | 1, 2 (1) | 1 passed. **2 failed**: the find about an export, and once for a stand-in that said 403 after it had written. |

The last two programs were unoptimised.

### The finds

The first two came from random keys, and the export's from the failing store. The rest came from ten lists of statements, most of which use two new features together.

| Class | Find | On 7f3f2533 |
|---|---|---|
| Wrong | [A foreign key between `char(n)` and `text`](bugs/foreign_key_between_character_and_text_goes_by_the_wrong_type.md) | Mended |
| Unraised error | [`RESTRICT` lets 1.0 become 1.00](bugs/restrict_lets_a_key_change_its_spelling.md) | Mended |
| Wrong | [A function cuts a `char(n)` to one letter](bugs/function_cuts_a_character_to_one_letter.md) | Mended |
| Wrong | So does `relaxed_sql`, for a parameter | Mended |
| Wrong | [A stored range takes its reader's zone](bugs/stored_range_literal_takes_its_readers_zone.md) | Mended |
| Wrong | [A named scenario takes a later overload](bugs/named_scenario_takes_a_later_overload.md) | Mended |
| Wrong | [A volatile function misses its statement's rows](bugs/volatile_function_misses_its_statements_rows.md) | Refused |
| Wrong | [A function's `varchar` beside a `char(n)`](bugs/varchar_function_beside_a_character_counts_its_spaces.md) | Refused |
| Wrong | [A change of type changes a `CHECK`'s literals](bugs/retyped_column_changes_its_checks_literals.md) | Refused |
| Unraised error | [`to_recordset` skips values that fail](bugs/to_recordset_skips_values_that_fail.md) | Mended |
| Wrong code | [`GROUP BY` a primary key](bugs/group_by_a_primary_key_is_called_an_error.md) | Refused |
| Wrong code | [An export is called failed, though it is there](bugs/export_is_called_failed_though_it_is_there.md) | Mended |
| Wrong | A function that a view calls in the string of `what_if()` takes a later overload. A `WHAT IF` in the view's `FROM` keeps its own. | **Shows** |

Not run: the whole deck, `bugs/history.py`, zones, several placement groups, more than eight nodes, `PURGE` under the recorder, and upgrades from 0.4 or 0.2.
The recorder's flood never had a sound node shed a read, so the gate's refusals met no fault. No real S3 or Iceberg catalog was asked.

## The whole deck on 0.5

The deck has 66 episodes on five nodes, and 72 on nine. Each was dealt once, in a share of every third or fourth card. Three to six runs went side by side on 16 cores,
while builds and tests had the other 16. **So the machine was never idle:** its load was 50 to 570. The programs were optimised.

| Program | Seed (nodes) | Episodes | Outcome |
|---|---|---|---|
| 52307c00 | 940001 (5) | A quarter | Passed |
| 52307c00 | 940002 (5) | A quarter | **Failed**: a capture got `WI002` before its timeout. That is mended. |
| 52307c00 | 940003 (5) | A quarter | **Failed**: two captures were listed as failed, and took effect. That is mended. |
| 52307c00 | 940004 (5) | 12 of a quarter | **Failed**: [the catalog stopped again after a recovery](bugs/recover_ends_before_the_catalog_survives_a_loss.md) |
| 52307c00 | 940011, 940012 (9) | With zones: a third each | **Failed**: in each, [an interrupted capture committed](bugs/interrupted_capture_is_listed_as_failed_and_then_commits.md). The first also met [a mistake of the judge's](changed-checks.md). |
| 52307c00 | 940013 (9) | With zones: a third | Passed |
| cfcf08e8 | 940021, 940022, 940023 (5) | A quarter each | Passed |
| cfcf08e8 | 940024 (5) | 7 of a quarter | **Failed**: [health kept counting a missing copy](bugs/health_misses_one_copy_after_a_recovery.md), which is open. A complaint of `40001` was the judge's mistake again. |
| cfcf08e8 | 940031 (9) | With zones: a quarter | Passed |
| cfcf08e8 | 940034 (9) | With zones: a quarter | **Failed**: the same missing copy, after a large zone's loss |
| cfcf08e8 | 40003 (9) | 4 on zones. Which four it first had was not recorded. | **Failed**: [no write in 30 s beside a lossy zone](bugs/lossy_zone_steps_aside_late.md). Writes resumed in time after the zone's loss. |
| cfcf08e8 | 40010 (7), 81003 (5) | `bugs/history.py`, for 200 s | Passed. What failed them before is not mended. |

Nothing was lost, and no answer was stale or wrong, in any. A run ends at an episode from which the cluster does not become whole, so 940004 and 940024 left cards undealt.
Not among these: several placement groups, seed 80060, `--own-etcd`, `--by-name`, `--ruin` and the planted bugs. The fixes after cfcf08e8 are to a stalled log, `SIGHUP`, dates, and a capture that meets a restore.

A tester (a model) ran a recorder and a checker of their own on 52307c00, with seeds 940100 to 940109. They found two bugs of stopping, and no loss or wrong answer.
Seeds 940103 and 940108 gave [leads](leads.md), and 940106 failed in the harness. Another upgraded loaded clusters of b1025e53 and b3086fd to cfcf08e8, with three kills each, and restored a backup of b1025e53 (seed 940240).
The 183, 157 and 183 answers were as before, once the changelog's steps were taken.

The random tests of nested questions and of time zones each ran for half an hour on 52307c00, and found nothing: seeds 940400000 to 940402999, and 940500000 to 940502303.

## Sixty nodes, the exchange and lakes

By a tester who wrote none of the product. The load on 32 cores was 15 to 460, and all runs but the first were confined to between three and seven of them. Runs of `promises/` dealt the named episodes once.

| Program | Seed (nodes) | Episodes | Outcome |
|---|---|---|---|
| 00dc2947 | 80060 (60) | The 6 on delegates, of which only the first was reached | **Failed**: not whole in 120 s, 15 captures without a reply in 60 s, and 2 refusals with nothing broken |
| 00dc2947 | 80001 (5) | `bugs/history.py`: a stop, and a backup that is cut short | Passed |
| 00dc2947 | 80002 (7) | A load without two holders | Passed |
| 00dc2947 | 80003 (7) | A draft of the late answer, which gave it no occasion | Passed |
| 4439ecf1 | 81001 (5) | `bugs/history.py`: delegates, a crash in a commit, and a cut backup | Passed. All 21 falsifications of its record are caught. |
| b6ad5b20 | 81002 (7) | With zones: 3 on shuffles; an interrupted change; a late answer; a load without two holders; a blackout that ruins two disks; a large zone lost | Passed, with 8,778 answers. Exchanges were tried again 75 times. |
| b6ad5b20 | 81003 (5) | `bugs/history.py`: crashes in commits, cuts, a power loss and a cut backup | **Failed**: [a join took 68 s](bugs/waves_repeat_a_joins_copied_side.md) under `shrink_thresholds = 1000`, across two episodes |
| b6ad5b20 | 81004 (7) | | **No verdict.** It was stopped after half a minute, for want of cores. |
| b6ad5b20 | 81005 (5) | A delegate and its stand-in down; two ailing under shuffles; two faults; rot | Passed |
| b6ad5b20 | 81006 (7) | With zones: one that drops half its packets; hostile statements | Passed |
| 973c85a7 | 1 | `make promises` | Passed |
| 973c85a7 | 81011 (7) | As 81002, on all cores | Passed, with 9,610 checks of answers |
| 973c85a7 | 81012 (5) | `bugs/history.py`, on all cores: marooned and stuttering nodes, a crash in a commit, an empty disk and a power loss | Passed. What failed 81003 is not mended. |

Nothing was lost, stale or wrong in any. Not run: the second recorder on 60 nodes or with zones, and a whole deck. The runs with [planted bugs](planted-bugs.md) were unoptimised.
Four of those also missed the 60 s, and in one a scenario took 5.5 s where 4.6 were allowed. Early ones drew false complaints from a new probe that expected its capture a stage late.

**On 60 nodes the captures starved before any fault.** One of 1,000 rows took 1.3 s, and from 25 s to over a minute once 60 analysts were asking, at a load of 200 to 360.
The median scenario took about half a second, and only four reads got `53000`. Nodes were marked down 11 times.

## Layers, clones, schedules, grants and backups

By a tester who wrote none of the product. The load on 32 cores was 20 to 510. Runs of `promises/` dealt the named episodes once.

| Program | Seed (nodes) | Episodes | Outcome |
|---|---|---|---|
| 1f0d1c4d | 40010 (7) | `bugs/history.py` on [the shared lab](changed-checks.md#one-lab-for-both-recorders): zones given, and one cut off | **Failed**: [a prepared statement was refused twice](bugs/pipeline_is_described_at_another_snapshot.md). That is open. |
| A draft with backups, unoptimised | 70001 (5) | `bugs/history.py` | **Failed**, but only for what the draft lacked: grants, layers, `trace()` and sweeps over rows |
| 432020ab | 70002 (5) | `bugs/history.py`, at a load of 500 | **Failed**: a join took 92 s under `shrink_thresholds = 1000`. And [two probes were out of date](changed-checks.md#the-second-recorder-under-grants). |
| 432020ab | 70003 (5) | An interrupted change; rot; two faults; two down; a blackout that ruins two disks; full disks | Passed |
| 432020ab | 70004 (5) | `bugs/history.py`: power losses, an empty disk, pauses and a stuttering delegate | Passed. All 21 falsifications of its record are caught. |
| 432020ab | 70005 (9) | 3 on delegates; a zone lost for good | Passed |
| 432020ab | 70006 (7) | `bugs/history.py`: zones given, and one wiped, at a load of 300 to 470 | **Failed**: 3 statements took over 60 s. It took 72 s to be whole after one restart, and 95 s after the zone. |
| 645601c8 | 70007 (7) | With zones: an interrupted change; rot; two faults; two down; a forgetful voter; a delegate cut one way; hostile statements; a large zone lost | **Failed** the check of its own set-up, which wants lists on three captures: this seed merges five of its six. Every promise held. |
| 645601c8 | 70008 (5) | `bugs/history.py`: a pause, cuts, a stop and a crash in a commit | Passed |
| ab7bb07e | 70009 (9) | With zones: an interrupted change; two faults; rot; a blackout that ruins two disks; 2 on delegates; a zone lost for good | Passed |
| ab7bb07e | 70010 (5) | `bugs/history.py`: delegates, a power loss, a crash in a commit and an empty disk | **Failed**: a join took 82 s under `shrink_thresholds = 1000`, across two episodes, at a load of 260 to 460. |

Nothing was lost, stale or wrong in any. Not run: over nine nodes, for want of idle cores; a whole deck; `make promises`; the planted bugs. None was planted in the new code.

**Three runs missed the bound of 60 s,** by five statements in all. Each had `shrink_thresholds` set, ran on a starved machine, and succeeded. Two were the same join of 300,000 rows. The others were a purge, a large insert
and a refresh. They were not profiled, so it is not known that the load alone is to blame. No limit was changed, and no seed was run again.

70004 met at least 60 incremental refreshes and 6 merges of layers, and made 14 backups. Its two restores lost power nine times before their commits, and each time left nothing.
Those cuts go by the clock, so they hardly ever hit a commit.

**Beside the recorders,** by scripts that are not kept:

| Trial | Outcome |
|---|---|
| A merge of layers commits during a later `REFRESH` | **`XX000`** on the draft, since no source listed the old layers. By reading, a refresh could also undo an `ALTER` or a `REVOKE` that followed a merge. On 432020ab and ab7bb07e the first succeeds, and the others give the refresh `40001`. |
| Three writers, two refreshers, clones, purges and kills on five nodes, with six shapes of query. Each answer is held to the rerun on its own pins. | About 600 incremental refreshes and 4,300 comparisons, 560 of them on 432020ab. None differed. |
| A restore from 12 shards into 5, 12 and 31, on the draft without layers | The same 292 answers |
| A restore in lots of four on five nodes, killed and raced by another | No reader saw a part. A user who is created meanwhile makes the next restore refuse, by name. |
| 20 odd `MERGE`s, on the draft | PostgreSQL's rows and errors |

Wrong guesses, from reading: that a `MERGE` would mix up 1.0 and 1.00 or read a source with a `LIMIT` in two ways, and that a restored capture would look for a key in its old shard.

## Delegates, zones, lists and caches

By a tester who wrote none of them, but then the two small fixes below. The load on 32 cores was 130 to 680. "Draft" is an unoptimised build with only some of the changes.

| Program | Seed (nodes) | Episodes | Outcome |
|---|---|---|---|
| Draft, with shedding | 1 (7) | `make promises` | Passed |
| Draft, with delegates | 39001 (9) | The 5 on delegates | Passed |
| Draft, with the caches | 40001 (9) | The 5 on zones | **Failed**: no scenario read a kept baseline, so the clients now set `long_scan_terms`. Every promise held. |
| The same | 40001 (7) | `bugs/history.py` | **Failed** for the same reason, and as its captures had no lists. 3 statements took over 60 s, the first under `shrink_thresholds = 1000`. |
| 818e1967 | 1 (7) | `make promises`, of which two episodes fitted | Passed |
| 818e1967 | 40002 (30) | The 6 on delegates | **Failed**: 4 captures had no reply in 60 s, and a refresh got `WI002`. All came while hundreds of other nodes starved these into limping. |
| 818e1967 | 40003 (9) | 4 on zones | **Failed**: writes resumed 42 s after a zone's loss |
| 818e1967 | 40004 (7) | `bugs/history.py`: zones given, and one wiped | **Failed**: 2 inserts took 100 s under `shrink_thresholds = 1000` |
| 818e1967 | 40005 (7) | The deck's first 5. It was stopped for want of cores, and judged without PostgreSQL. | **Failed**, on two bugs: [a wait for a silent node](bugs/scenario_waits_behind_a_baseline_for_a_silent_node.md), and [a wrong code](bugs/spill_on_a_full_disk_has_the_wrong_code.md) |
| Draft, with the first fix | 40006 (5) | Suspended, silent and lost nodes | Passed |
| 90938c1c | 40007 (9) | The 5 on delegates; a zone lost for good, cut off, and lossy | Passed. Writes resumed 13 and 12 s after the losses. |
| 90938c1c | 40008 (7) | `bugs/history.py`: zones given, one cut off, and a pause | Passed |
| 90938c1c | 1 (7) | `make promises` | Passed |
| 90938c1c | 40009 (9) | Zones given, and one that has five nodes lost for good; every disk full | Passed |

Nothing was lost, stale or wrong in any. Three more were killed unjudged for want of cores or memory: 39002 on 30 nodes, and the first tries of 40003 and 40004. On 818e1967 all 48 of `bugs/mended` pass.
Not run: 60 nodes, a whole deck, the planted bugs, and several placement groups on 90938c1c.

**A zone that drops half its packets stops writes.** In all three such episodes, no load or capture that was sent meanwhile was acknowledged for 25 s or more of the 30. Reads went on. Writes may be refused in any fault, so the check allows it.

**The 30 s after a zone's loss have little slack.** In 40003 it took 9 s to choose a successor, which took 21 s to catch up on its starved core, where 8 s is usual here.
Then each write waited its full 10 s for a fifth voter. Nothing was changed for that.

**A stale read would be seen.** With all of a member's clocks set back by the length of its pause, `member_wakes_to_its_delegates_old_answer` drew 30 complaints (39003).

## A whole deck on the new cold start

By a tester who wrote none of the product. The program was optimised: 8ac1ab53 with two fixes of names that had not yet landed. Up to seven runs went side by side, next to the
test suite, at a load of up to 670 on 32 cores. Between them, each of the deck's 60 episodes was dealt on five nodes. The nine runs of `promises/` from 62011 up made 195 faults, and held 43,705 answers to PostgreSQL's.

| Seed (nodes) | Episodes | Recoveries | Outcome |
|---|---|---:|---|
| 62011 (5) | 14: blackouts, forgetting voters, damaged disks and catalogs, wiped seeds, a clone | 4 | Passed |
| 62012 (5) | 11: more of those, a foreign folder, short disks, a learner | 3 | Passed |
| 62013 (5) | 8: three old catalogs, full disks, rot, a frozen leader | 0 | Passed |
| 62014, 62015, 62016 (5) | 9, 9 and 7: networks, retirements, shuffles, twins, hostile statements and the rest | 0 | Passed |
| 62017 (5) | Upgrade from b3086fd; a racing clone; a blackout | 5 | Passed |
| 62018 (5) | The 7 of `--own-etcd` | 0 | Passed |
| 62019 (5) | `shown_by_three_voters_after_a_restart`, which now demands a refusal | 0 | Passed |
| 9911 (7) | `bugs/history.py`, for 200 s | | Passed |
| 62001 (5), first, on an unoptimised build | A draft of 62019's episode | 2 | **Failed**, as told below. Nothing was lost or wrong. |

With nodes down, the longest scenario took 573 ms. Not run: `--by-name`, `--large-rows`, `--ruin`, several placement groups, and the planted bugs. On five nodes every node votes, so the episodes about
spares and learners have less to do.

**The draft** recovered after the restart, so that the restarted node would show something, as it did under the old rule. But that gives up two voters who then return, and makes the
old image a third lost log. A second recovery then said only that "no node knows of a change that it lacks", where the lab demands "every change". That answer is right
past two losses, so the draft was at fault. The episode as kept has no operator, and the restarted node must refuse for 30 s. What such a node shows after a recovery is read in
`two_voters_lost_in_commits_then_a_restart`, but no episode has it forgotten afterwards.

**A second reading** of 72a1099b, 5a43b952 and 7e38a099, and of their changed checks, found no fault within two losses.

| What | Verdict |
|---|---|
| The rule (72a1099b) | It follows [the argument](cold-start.md). The model's excuse for three voters is the documented limit. That limit also covers images taken during a founding or just after a recovery, while a larger cluster has few voters. Lists that are two changes behind stay unproven. |
| Two voters (5a43b952) | Within that limit. *Any* third node that answers will do, even an empty one, though the comment speaks of the one that is to vote. |
| The lent reserve (7e38a099) | Sound. It is taken back when the migration ends, which the script checks. A disk with less than half of its reserve still waits. |
| The lab's and the integration tests' recoveries | Right for the narrower promise: only with a voter missing, only on request, and every change must be kept. The lab's deadline includes the recovery. It takes any request since a node's start for a present one. |
| `only_seed…`, `seed_founds_while…`, `interrupted_recovery…` | They recovered unasked. They now fail unless the log asks, and all three pass, on the unoptimised build. |

## Format 2 and the cold start

A tester who had written neither began these, and then wrote the [stricter cold start](cold-start.md) and its steps in the lab. The programs had little optimisation, and the
load on 32 cores was 70 to 740. "eed8cb22" is that commit's code before its last rebase. The runs of `promises/` dealt chosen episodes once: **no whole deck was played.**

| Commit | Seed (nodes) | Episodes | Outcome |
|---|---|---|---|
| about ad71a7b9 | 61001 (5) | Upgrade from b3086fd; blackouts | **No verdict.** The lab ran the old program's `recover` after the upgrade. Mended. |
| eed8cb22 | 61002 (5) | Upgrade; five blackouts; a third voter's restart; a clone; a foreign folder; two short disks; other names | Passed, with seven recoveries |
| eed8cb22 | 61003 (7) | Upgrade; blackouts; forgetting voters | **Failed.** In `blank_voter_without_spares` a voter is wiped and two restart. The rule then demands a recovery, the logs asked for it, and the episode had no such step. So nothing could be read back. No answer was wrong. |
| eed8cb22 | 61004 (12) | Two blackouts; a learner; a racing clone; other names; a forgetful voter | Passed, with no recovery |
| 5a43b952 | 61005 (7) | `blank_voter_without_spares` with that step; `many_down` | Passed |
| eed8cb22 | 9901 (7), 9902 (5) | `bugs/history.py`, for 200 and 150 s | Passed |

**By hand.** Four clusters of b3086fd were killed amid writes, captures, DDL and a `PURGE`. Two were then killed six times as they started and migrated, one of them with `--etcd`.
Two, of five and of seven nodes, migrated without two voters, which took `recover`, and on five also `retire`. Old folders joined late, and old programs were refused.
No write was lost, no answer changed, and each purge was finished. One was still migrating after 70 s, at a load of 700 and with etcd timing out, and ended by itself.
In a fifth, an old node that was paused throughout gave only `WI002`. Its message, which we cannot change, wrongly advises a restore.

Other trials found [two](bugs/two_images_from_before_the_cluster_grew.md) [wrong answers](bugs/old_images_beside_voters_that_were_replaced.md), a [founding](bugs/interrupted_founding_waits_for_an_operator.md)
and a [migration](bugs/full_disk_is_never_migrated.md) that never ended, and a rolling restart of three nodes that the stricter rule at first stopped. All are mended.

### A second reader's rulings on the checks of clusters, from b3086fd to dd4d2758

| File | Ruling |
|---|---|
| `promises/lab/stage.py`, `episodes.py`, `instants.py`, `cluster.py` | **Looser; mended.** Any request for a recovery was granted, its outcome was not read, and the deadline could double. The upgrade that stops all nodes is right. |
| `promises/lab/members.py` | Unchanged, but its clone now only exited. **Mended** with `--moved-from`. |
| `promises/lab/identities.py`, `promises/__main__.py`, `bugs/lab.py` | As strict. `bugs/history.py` is unchanged. |
| `bugs/mended`: `first_node…`, `full_etcd…`, `wiped_seed…`, `seed_founds…` | As strict: they gain only `init`. |
| `older_copy…`, `restore_drill…`, `copies_with…`, `two_old_images…`, `etcd_drill…`, `old_images_outvote…` | As strict, or stricter. |
| `only_seed…` | As strict. The write that it read back is now refused. |
| `simulation/catalogs.rs`, `it/writes.rs` | Rightly cut, with the code for running beside 0.2. Lost and altered names are still tested. |
| `simulation/senders.rs`, `machines.rs`, `world.rs`; `together.rs`; `it/access.rs`, `asking.rs`, `migration.rs`, `cluster.rs`, `voters.rs` | As strict, or new. |
| `it/formats.rs` | **Looser; mended.** The rolling upgrade was also the only rolling restart under load, which is now in `voters.rs`. |

The stricter rule then gave the operator's step to more checks, which that reader wrote and so cannot rule on. One asks less now:
`shown_by_three_voters_after_a_restart` no longer expects the three to serve after the restart.

## The runs at d2c3f3a and 8bc537e

A developer started these, each once, with the unchanged recorders of the tester below, beside the whole test suite. **All eleven passed.** The program has not changed since 8bc537e.

| Commit | Recorder | Seed (nodes) |
|---|---|---|
| d2c3f3a | `promises/` | 51010 (7) and 51011 (5), with ruin; 51012 (12); 51013 (26): `two_relays_down`, `exchange_interrupted`, `two_faults`, `cell_down` |
| d2c3f3a | `bugs/history.py` | 9710 (7), 9711 (5) |
| d2c3f3a | The third | 51014 (7), 51015 (5) |
| 8bc537e | One of each, in that order | 52007 (7), 9805 (5), 52005 (5) |

**Tests that changed since 7655606.** Testers who had not written them read each. One had let a witness fail in `writes.rs`, and is as strict again. Two cases of grouping sets went from `0A000` to PostgreSQL's rows.
In `renames_after_a_capture.slt`, `15 15` became `30 15`, with the reference's sentence: one tester doubted that, and a second approved it, since 15 was the silent baseline.
Cases of open scripts that are now refused moved to golden scripts that expect the refusal, so nothing asks any longer that four forms of grouping sets be answered.

## The runs at 7655606

A tester who wrote none of the product made these, each once, beside builds and other tests at a load average of up to 394. **Nothing that was acknowledged was lost, and no rows were wrong or partial.**
The tester also wrote a third recorder, on the lab of `promises/`, which is not kept here. In it rivals write the same names, a third of the writes are cancelled, timed out or terminated, and questions must read one snapshot while the data moves.

| Recorder | Passed, as seed (nodes) | Failed |
|---|---|---|
| `promises/` | 50005 (5) and 50007 (7), with ruin; 50026 (26); 50105 (5), `--own-etcd`; 50107 (7); 50205 (5), `--upgrade-from` 0.2.2; 50307 (7); 50407 (7), `--large-rows` | **50012** (12) |
| `bugs/history.py` | 9607 (7), 9612 (12), 9617 (7) | **9605** (5) |
| The third | | **60005** (5), **60007** and **60107** (7), **60112** (12), **60207** (7). A first draft, 60000, failed by its own mistakes. |

- **The third recorder** found two bugs, which are mended: [a capture that was listed as fresh](bugs/stale_is_not_of_the_snapshot.md), and [a terminated purge](bugs/terminated_purge_hides_its_effect.md). In 60112, 16 shuffling reads also got `53100` while every disk was full.
- **Seed 50012.** The lab's own panic, in a write to the store, failed a capture with `XX000`. The manual gives that code to a panic in a statement's work, and the judge allows it nowhere.
- **Seed 9605.** A write in doubt was "settled, and then pending". Another client's probe was rewriting the same table just then, which `whatif.pending` rightly listed.

The tester takes those two failures for the judges' own. Neither judge was changed, so both can recur.

The scripts for P41, P53 and P67 passed. **That for P48 failed:** a write waited 6.1 s beside [a stopped voter](bugs/writes_wait_for_a_stopped_voter.md), at a load average of 191.
Every promise had some check; P8, P54, P56, P60 and P62 only in part. Not run: more than 26 nodes, `--by-name`, an upgrade from 0.2, `bugs/timed/` and the planted bugs.

## The runs at be7d1c3

Another reader made these, each once, beside the whole test suite and at a load average of up to 275. The program has since changed only by a bound in `catch_up`.

| Nodes | Seed | Episodes | Failed |
|---|---|---|---|
| 7 | 43007 | `two_down` twice, `two_faults` | |
| 7 | 9507 | `bugs/history.py`, 200 s, as below | No answer was old. **[One read was refused.](bugs/long_read_is_refused_across_successive_losses.md)** |

## The runs at 3f945f2

A further reader made these side by side, each once, with [the wait for a stalled disk](bugs/load_from_files_waits_for_a_stalled_disk.md) mended. The load average went from 12 to 500.

| Nodes | Seed | Episodes | Failed |
|---|---|---|---|
| 7 | 41007 | As below, where it had failed | |
| 7 | 42107 | `stalled_disk` twice, `failed_disk`, `two_faults` | |
| 5 | 42105 | `stalled_disk`, `two_down`, `blackout`, `limping` | |
| 12 | 42112 | The deck, 150 s, which was four episodes | |
| 7 | 9507 | `bugs/history.py`, 200 s | **One read [was older than an earlier one](bugs/scenario_is_read_the_old_way_after_it_was_shown.md),** while its write was under way. |

## The runs at 5794cf1, version 0.2.3

A second reader, who wrote none of the product's code, made these, five at a time, and each only once. They shared the 32 cores, which loosens the bound on waits.
**Ten passed and one failed.** The load averages are those at a run's start and end. In between they reached 285.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 5 | 41035 | `--upgrade-from` 0.2: `two_down` and `two_faults` twice, `blackout`, `one_fault` | 7 to 265 | |
| 7 | 9407 | `bugs/history.py`, 200 s | 7 to 192 | |
| 7 | 41007 | The deck, 270 s, which was seven episodes | 7 to 118 | **A load from files had no reply in 60 s,** beside a stalled disk. |
| 12 | 508 | The deck, 300 s, which was ten episodes | 7 to 168 | |
| 5 | 9405 | `bugs/history.py`, 200 s | 265 to 133 | |
| 7 | 801 | `every_disk_filled_once`, 200 s, which was nine fillings | 192 to 170 | |
| 7 | 801 | The deck, 600 s, which was 23 episodes, and ruin | 7 to 156 | |
| 26 | 41026 | `--node-cores 2`: the three of the relays, `exchange_interrupted`, `two_faults`, `cell_down`, `two_down_in_every_cell`, once | 118 to 154 | |
| 12 | 41012 | The deck, 200 s, which was nine episodes | 168 to 58 | |
| 5 | 41005 | The deck, 200 s, which was six episodes, and ruin | 133 to 53 | |
| 7 | 902 | [The nearest to its first run](#the-seeds-that-once-failed), 200 s | 170 to 33 | |

**Seed 41007** broke P44, by [a bug](bugs/load_from_files_waits_for_a_stalled_disk.md) that 0.2.2 has too, and not by the machine's fault: a small script shows it.
The run broke nothing else, and was not repeated. No other run was dealt `stalled_disk`.

The nine runs of `promises/` compared 59,673 answers with PostgreSQL's, and none differed. With one or two nodes down the longest scenario took 1.5 s, on 26 nodes.

Not run at this commit: more than 26 nodes, `--by-name`, `--own-etcd`, `--large-rows`, the scripts of `bugs/timed/`, and the planted bugs.

## Two runs on 60 nodes

A developer made these, with the command of [the open bug](bugs/sixty_starved_nodes_fail_the_check.md), on 32 cores that did little else. **Both failed,** and neither got past its first episode, `two_relays_cut_off_from_their_group`.

| Seed 41060 | Answers, all right | Reads refused | No reply in 60 s | Fewest counted up, of 58 | Whole within 120 s |
|---|--:|--:|--:|--:|---|
| At 0da803f | 17,339 | 18 | 3 captures | 55 | No |
| With [silent holders asked again](bugs/silent_holder_is_never_asked_again.md) | 14,739 | 0 | 1 capture | 57 | No |

## The runs at 106cc4a

A second reader, who wrote none of the product's code, made these, one at a time, and each only once. Builds shared the 32 cores, which loosens the bound on waits.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 7 | 40017 | The eight of seed 20117 below, once | 35 to 80 | |
| 20 | 40020 | `--node-cores 1`: `two_relays_down`, `two_relays_cut_off_from_their_group`, once. One placement group has no relays, so this only tried the lab. | 80 to 140 | |
| 5 | 9305 | `bugs/history.py`, 200 s | 100 to 120 | **A read of `pg_namespace` got `57014`** on a node that was paused for 25 s. |
| 7 | 40027 | `failed_disk`, `stalled_disk`, `full_disk_beside_a_loss`, `two_short_disks_through_a_restart`, `frozen_machine_is_power_cycled`, `twin_beside_a_living_node`, `replaced_machine_wakes`, `cut_link_under_shuffles`, once | 100 to 150 | |
| 20 | 40120 | As 40020 | 125 to 175 | **Five nodes counted 17 as up,** with two cut off. |
| 7 | 9307 | `bugs/history.py`, 200 s | 180 | |
| 5 | 40005 | The deck, 200 s, which was three episodes, and ruin | 180 to 205 | |

A developer made three more, which are not independent, and all passed: seed 30207, seed 30235 with `--upgrade-from` 0.2.1, and `bugs/history.py` with seed 9205.

**Seeds 9107 and 9305** failed alike. P42 speaks of the nodes that are not in trouble, so a paused node's `57014` does not itself break it. But
[its cause](bugs/catalog_query_ignores_unreachable_timeout.md) also makes a sound node give up before `unreachable_timeout`, against P44. The judge was not changed.

**Seed 40120.** By its log, the third node had put itself aside as limping, two seconds before it was counted. It had also done so a second before the first fault. It was confined to one core,
which it shared with builds. `whatif.health` [counts such a node as down](../docs/operating.md#slow-nodes), so this reader takes the failure for the machine's. The run broke nothing else,
and was not repeated. `--node-cores 1` needs a machine that does nothing else.

### The first checks of P41, P48, P53 and P67

They are the scripts of `bugs/checks/`, run at a load average of 70 to 120. They found three bugs, and one more case of a known one.

| | What was seen | Broken |
|---|---|---|
| P41 | On five nodes the longest of 2,780 scenarios took 0.09 s, with all up, two paused or two killed. | |
| P48 | The longest insert took 0.6 s with all up, and 0.4 s beside a node without a vote that stopped or limped. A half-sent load finished after `SIGTERM`, and one that stayed so was cut off after `--drain-s`. With `SIGKILL` in its place a write waited 7.9 s, and the script said so. | [2.2 s beside a voter](bugs/writes_wait_for_a_stopped_voter.md), which the script allows, as the manual does. |
| P53 | For one hot group the busiest of five nodes did 22% of the capture's work and 27% of the scenarios'. These cost a seventh of their reruns. | [The capture cost 19 queries.](bugs/costs_pass_their_bounds.md) In a second run it was 9.9. The script only prints that. |
| P67 | On three million texts of 128 bytes an aggregate spilled 400 MiB and a join 1,100, on a node of 512, and both were right. | [Longer texts](bugs/distinct_of_long_values_does_not_spill.md), or [more of them](bugs/shuffled_long_rows_do_not_spill.md), get `53200`. |

The cases of P67 that fail were the script's first two drafts, and are now expected failures. A draft for P53 failed on a share of 17 clock ticks in 35, from one scenario
that was asked five times. It now asks forty different ones.

### A second reader's rulings

| What | Ruling |
|---|---|
| `blackout_that_ruins_the_latest_load` | Sound. It takes only two disks, and the load is read back after every later episode and at the end. But nothing demands that the load be acknowledged: if it is refused, the episode is an ordinary blackout, and does not say so. |
| `two_holders_fall_silent_again_and_again` | Sound. Its first half holds refusals and waits. Its second, on the slow network, holds only the answers, as every episode with delay everywhere does. Seeds below 30,000 are dealt neither. |
| `a_catalog_that_is_only_slow_gets_a_few_looks_and_no_second_transaction` (cf6221e) | It restores what was lost. By reading, a transaction that is sent in the old term is never answered, and so fails it, as does any other number of looks. It goes by the constant, so a larger one would pass. It passed 30 times in 30. |

`old_catalog_on_three_voters` and `bugs/history.py` copied a paused node's folder with one `cp`, which a rename under way can fail. Both now try up to five times, and keep only a whole copy.
A further reader, who did not write that (1d4e29b), finds both checks as strict as before. No judge, limit, fault or random draw changed. The copy is still made while the node stands still,
so it is as old as it was, and a retry only lengthens that pause. With a `cp` that left a file out and failed, each gave a whole copy after four failures, and ended in an error after five.

## The runs at 53c4c4a

A second reader, who wrote none of the mended code, made these, four at a time, and each only once. Builds shared the 32 cores, which loosens the bound on waits.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 5 | 30135 | `--upgrade-from` 0.2: `two_down` and `two_faults` twice, `blackout`, `one_fault` | 220 to 730 | |
| 5 | 9105 | `bugs/history.py`, 200 s | 220 to 640 | |
| 12 | 508 | The deck, 300 s, which was seven episodes | 220 to 460 | |
| 7 | 801 | `every_disk_filled_once`, 200 s, which was nine fillings, with `promises/` as it was before dc05f6a | 730 to 480 | |
| 7 | 902 | [The nearest to its first run](#the-seeds-that-once-failed), 200 s | 640 to 380 | |
| 12 | 30112 | The deck, 300 s, which was ten episodes | 460 to 540 | |
| 7 | 801 | The deck, 600 s, which was 23 episodes, and ruin | 220 to 570 | |
| 7 | 9107 | `bugs/history.py`, 200 s | 380 to 540 | **Two reads of `pg_roles` got `57014`,** as is told below. |
| 7 | 30117 | Both of `instants.py`, once | 520 | |
| 5 | 30105 | The deck, 420 s, which was 14 episodes, and ruin | 480 to 380 | |
| 26 | 30126 | `--node-cores 2`: the three of the relays, `exchange_interrupted`, `two_faults`, `cell_down`, `two_down_in_every_cell`, once | 540 to 200 | |
| 7 | 30107 | The deck, 300 s, which was nine episodes | 570 to 120 | |
| 5 | 30145 | `--by-name`, once | 100 to 140 | |
| 5 | 30115 | `--own-etcd`, once | 110 | |
| 7 | 30137 | `wiped_seeds`, `retiring_nodes_paused`, `damaged_catalog`, `old_catalog_on_three_voters`, once | 100 | |
| 7 | 1 | As `make promises` | 140 to 30 | |
| 7 | 30127 | `failed_disk`, `stalled_disk`, `full_disk_beside_a_loss`, `cut_link_under_shuffles`, once | 100 to 15 | |

**Seed 9107.** Both reads were under way on a node when it was itself paused for 25 s, and a query on `pg_catalog` [has 20 s](../docs/operating.md). The recorder says at its
top that it does not excuse this, and is stricter there than the documents. It found nothing else. The judge was not changed, and the run was not repeated.

On 26 nodes the longest scenario on a healthy node took 0.6 s with two relays cut off from their group, where one had taken 13.4 s at 29917c9.

Not run at this commit: more than 26 nodes, `--large-rows`, the scripts of `bugs/timed/`, and the planted bugs, whose patches apply.

## The runs at 494245d

Three came first, and all passed: `bugs/history.py` with seed 8405, the deck with seed 20407, and an upgrade from 0.2 with seed 20435.
Their longest wait was 8 s, and 0.4 s with two nodes down. Their records were not kept. A second reader, who wrote none of the mended code, made the rest, beside several builds.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 7 | 801 | `every_disk_filled_once`, 200 s, which was nine fillings. All of `promises/` was that of the commit before dc05f6a. | 15 to 130 | |
| 7 | 801 | The deck, 600 s, which was 24 episodes, and ruin. `every_disk_filled_once` is its 48th. | 15 to 170 | |
| 7 | 30001 | Both of `instants.py`, the second as a draft | 130 to 175 | |
| 5 | 9001 | `bugs/history.py`, 200 s | 170 to 200 | |
| 5 | 30002 | `--by-name`, once | 140 | |
| 7 | 30003 | Both of `instants.py`, the second twice | 125 to 440 | |
| 5 | 30011 | The deck, 420 s, and ruin | 330 to 140 | |
| 7 | 9002 | `bugs/history.py`, 200 s | 140 to 190 | |
| 7 | 30012 | The deck, 360 s, which was twelve episodes | 150 to 170 | |
| 7 | 1 | As `make promises`, twice, since the clients' loop was changed | 150 to 190 | |

### The planted bugs: all five were caught

`promises/planted/run` on the code of 494245d, seed 1, two at a time, at a load average of 125 to 440. The judge is unchanged, and so are all earlier episodes.

| Planted | Episode | What the judge found |
|---|---|---|
| `skipped-sync` | `blackout` | A table could not be read at the end. |
| `two-copies` | `blackout_that_ruins_the_latest_load`, which is new | That load could not be read at the end. So also in one earlier run. |
| `shard-left-out` | `two_down` | 1,097 of 3,237 answers differed from PostgreSQL's. |
| `shard-counted-twice` | `two_holders_fall_silent_again_and_again`, which is new | 108 of 3,863 did, and 85 of 3,837 in one earlier run. |
| `voter-without-catching-up` | `two_of_four_forget` | Twelve checks of what was acknowledged failed. |

The hedges were changed afterwards, so the two bugs of shards were planted again, at 4759d4d, and caught: 1,233 of 3,198 and 147 of 3,482 answers differed.

**A draft of the second new episode missed its bug,** in 2,870 answers. It paused two holders of a shard just before scenarios, but on a quick network. There the hedge against a
lagging node is itself hedged, and answers long before anyone is given up as silent. Under delay it takes longer than that, and so the other hedge answers.

The patches were read against those of 0.2. Four plant just what they did. **`two-copies` had come to plant more:** it lowered the count in `find_short`, by which
health and a retirement also go. It now changes only `secure` and `replicate`, as it did. `shard-left-out` also acts when a node only lags, as it always has.

### Why `all_under_other_names` does not catch version 0.2

It turns `127.0.0.1` into `localhost`. A node's certificate has only the host that it goes by, so the old addresses then lead to nobody, and no disk can count twice.
The same holds for `nodes_under_other_names`. The bug needs two spellings that one certificate fits. With `--by-name` the nodes begin as `localhost`, and
`all_under_names_in_capitals` restarts them as `LOCALHOST`. On 0.2 (five nodes, seed 30002) a table then had no intact copy, and the cluster never became whole.

### A second reader's rulings on tests that changed since 014bd24

They are by reading each commit's changes.

| Change | Is it as strict as before? |
|---|---|
| `simulation/catalogs.rs` | Yes. The file is new. One expectation changed later: the ledger counts 101 changes for 100, since what 0.2 did now counts as one. It is still exact. The rest follows signatures. |
| `simulation/keeping.rs` | **It was not.** The file is new, but 168778b rewrote two of its tests. They gained a loss that no map shows, and lost two things: they no longer counted the copies of manifests, and one no longer had a writer that is no holder. The former cases are back beside them, as `manifests_too_have_their_copies_after_a_loss_beside_a_writer_that_is_no_holder`, and pass. |
| `simulation/machines.rs` | Yes. Each new fault is off unless a test turns it on, and the check of what is stored stands. Its disk has no quarantine and reports no progress, so the simulation tests neither. |
| `bench/src/connection.rs` | Yes. It gained bound parameters. Its timeout and its errors are the same. |
| `whatif/tests/it/fuzz.rs` | Yes. The three tests keep their seeds, nodes and assertions, and two are new. In the generator, each new draw that this reader found is made only for a wide case. The cases of the two versions were not printed and compared. |
| `an_analysts_capture_cannot_take_the_place_of_anothers_table` | Yes, and stricter. It expected `42P09`, which let an analyst make another's statement fail. It now demands the table's own answer, which the capture cannot give, since it has no column `n`. Three more orders of events were added. |

## The runs at 29917c9

A second reader, who wrote none of the mended code, made these, each only once. Up to seven runs shared the 32 cores, which loosens the bound on waits.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 7 | 20227 | `hostile_statements` twice | 15 to 470 | |
| 7 | 20217 | The eight of seed 20117 below, once | 15 to 470 | |
| 26 | 20226 | `--node-cores 2`: `two_relays_down`, `two_relays_cut_off_from_their_group`, `two_relays_cut_off_from_other_groups`, once | 200 to 420 | |

With two relays down the longest scenario took 1.1 s. With two cut off from their group, one scenario on a healthy node took 13.4 s, and was right.
P43 bounds only the former. [The cause of that wait](bugs/relay_waits_for_its_own_group.md) was found later.

### The planted bugs: two of five were missed

`promises/planted/run` at 39b5460, seed 1, all five at once, at a load average of up to 470. Each miss was followed by one run with added logging, to find its cause.
Those two runs do not count as passes, and no patch, episode or judge was changed. Both gaps have [since been closed](#the-planted-bugs-all-five-were-caught).

| Planted | Result | What the judge found |
|---|---|---|
| `skipped-sync` | Caught | One check of what was acknowledged failed, and health never returned to 0. |
| `shard-left-out` | Caught | 652 of 2,231 answers differed from PostgreSQL's. |
| `voter-without-catching-up` | Caught | Four checks of what was acknowledged failed. |
| `two-copies` | **Missed** | Only that health never returned to 0, which is the system's own word. Everything was read back. |
| `shard-counted-twice` | **Missed** | Nothing, in 2,413 answers. |

**`two-copies` gets one chance in a run.** Under load its cluster never calls itself whole, so the run ends after one blackout. Repair makes the third copy soon after a commit,
so only the latest commits are at risk. But `most_precious_pair` counts all files on two disks, committed or not. In the run with logging, 560 of those 660 files were of two large writes,
of which no read missed any. The pair that they decided happened to hold one file of a small load too, and the judge found that loss. Most likely the first run had no such luck; its disks were not kept.
The pair should be chosen by the files of the load that was just acknowledged.

**`shard-counted-twice` seldom runs.** It is planted in the hedge against a silent node (`Gather::race`), and the hedge against a lagging one (`Gather::attempt`) mostly answers first.
The run with logging had the bug in both, and 437 of 2,942 answers differed, so the judge does see a shard that is counted twice. It reached the first place 89 times, but only 15 times
in the first five episodes, and 14 of those in one. The run that missed had time for just five. It had no logging, so that its bug reached no answer is inferred.
A bug in both places also shows with all nodes up, and would ask less of the check, so that patch was not kept.

## The runs at 5e97d3c

A second reader, who wrote none of the mended code, made these, three at a time, and each only once. Builds shared the 32 cores, which loosens the bound on waits.

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 7 | 20117 | `wiped_seeds`, `retiring_nodes_paused`, `retired_node_boots_again`, `voters_destroyed_as_one_retires`, `crash_loop`, `damaged_catalog`, `foreign_folder`, `old_catalog_on_three_voters`, once | 90 to 380 | |
| 12 | 508 | The deck, 300 s, which was seven episodes | 90 to 370 | |
| 5 | 8105 | `bugs/history.py`, 200 s | 90 to 370 | **Three probes got `WI002`,** as is told below. |
| 7 | 20107 | `suspended_machine`, `replaced_machine_wakes`, `twin_beside_a_living_node`, `clone_races_its_original`, `all_under_other_names`, once | 260 to 380 | |
| 5 | 20115 | `--own-etcd`, once | 260 to 380 | |
| 5 | 20125 | `--large-rows 5000000`: `two_down`, `two_down_under_shuffles`, `two_ailing_under_shuffles`, `cut_link_under_shuffles`, once | 260 to 390 | |
| 7 | 801 | `every_disk_filled_once`, 200 s | 260 to 390 | |
| 7 | 20127 | `failed_disk`, `stalled_disk`, `full_disk_beside_a_loss`, `two_short_disks_through_a_restart`, `frozen_machine_is_power_cycled`, `frozen_node_whose_voter_leads`, `cut_link_under_shuffles`, once | 110 to 390 | |
| 5 | 20135 | `--upgrade-from` 0.2.1: `two_down` and `two_faults` twice, `blackout`, `one_fault` | 200 to 350 | |
| 7 | 8107 | `bugs/history.py`, 200 s | 110 to 270 | |
| 5 | 20105 | The deck, 420 s, which was nine episodes, and ruin | 80 to 230 | |
| 7 | 902 | [The nearest to its first run](#the-seeds-that-once-failed), 200 s | 90 to 160 | |
| 12 | 20112 | The deck, 300 s, which was six episodes | 40 to 160 | |

**Seed 8105.** The judge holds every probe to P42, that no read is refused with two nodes down. But one probe is `ALTER TABLE … DROP COLUMN …; SELECT 1 / 0`,
which is a write, and five nodes with two down refuse writes, as [the manual](../docs/operating.md) says. All three refusals were of that probe, with two of five down or cut off,
and said so after the timeout. Version 0.2.1 refuses the same statement there. A second reader agreed that the judge was wrong to take it for a read.
It now lets that probe alone be refused, for that reason alone, and only while two nodes are in trouble. With that the same record is clean, and all 13 falsifications are still caught.

These were the first runs in which `bugs/history.py` read `whatif.pending`. Four writes that got `40003` were followed through it. Each was settled, stayed so, and was read consistently afterwards.

Not run at this commit: more than 12 nodes, seed 801 with the deck, and the planted bugs.

## Twins, an own etcd, relays and the extended protocol

A second reader, who wrote none of the mended code, added these and made the runs. Builds shared the 32 cores. Each episode was dealt once.

### Whether they catch version 0.2

| Episode | Nodes, seed | Load average | What the judge found |
|---|---|---|---|
| `suspended_machine` | 7, 20001 | 140 | A replaced capture answered. |
| `replaced_machine_wakes` | 7, 20001 | 150 | 45 answers lacked acknowledged loads. |
| `twin_beside_a_living_node` | 7, 20001 | 150 | 138 did. A draft that left the peers' old connections alive found nothing. |
| `clone_races_its_original` | 7, 20001 | 130 | The clone voted as its original. A draft that started the original last found nothing. |
| `own_etcd_from_a_backup` | 5, 20002 | 140 | 330 answers lacked acknowledged writes. |
| `own_etcd_loses_keys` | 5, 20002 | 200 | Never whole again. The run was ended before its verdict. |
| `own_etcd_without_its_volume` | 5, 20002 | 350 | 32 checks found what was acknowledged missing. |
| `all_under_other_names` | 7, 20001; 5, 20002 on an own etcd | 120; 330 | **Nothing.** On voters the catalog did not start under the other names. On an own etcd it did, and no file lost a copy. |

`exchange_interrupted`, the relays' episodes, `--large-rows` and the new clients of `bugs/history.py` were not run on 0.2.

### On version 0.2.1 (9ab4a00)

| Nodes | Seed | Episodes | Load average | Failed |
|---|---|---|---|---|
| 7 | 20001 | Those of `identities.py`, two as drafts, and `exchange_interrupted` | 10 to 160 | |
| 5 | 20001 | `clone_races_its_original` and both twins, one as a draft | 180 | |
| 5 | 20002 | `--own-etcd` | 10 to 160 | |
| 5 | 20002 | `--own-etcd`, a twin and a draft of `all_under_other_names` | 200 to 1,200 | **Not whole in 120 s.** The draft did not retire the five former names, as docs/operating.md asks, and so many dead nodes are waited for for ten minutes. |
| 5 | 20002 | `--own-etcd`, `all_under_other_names` | 650 | |
| 5 | 20003 | `--large-rows 5000000`, with two down, twice | 140 | |
| 5 | 20004 | `--upgrade-from` 0.2, six episodes | 1,200 to 380 | |
| 12 | 20012 | Two of the relays' episodes, in one placement group, which has no relays | 400 | |
| 60 | 20060 | The relays' episodes | 1,400 | **No verdict.** The nodes took 69 GB, and the run was ended in its first episode. Two writes had got `WI002` with nothing broken. `--node-cores` came of this. |
| 7 | 1 | `make promises` | 300 | |
| 5 | 7004 | `bugs/history.py`, 40 s | 300 | |
| 5 | 8001 | `bugs/history.py`, 120 s | 140 | **[`08P01` after DDL](bugs/prepared_statement_breaks_the_protocol_after_ddl.md).** The new client also bound values in a statement in `FROM`, which is refused by name. It no longer does. |
| 7 | 8002 | `bugs/history.py`, 200 s | 150 | **The same, and [a `PURGE` that stayed half done](bugs/purge_in_doubt_stays_half_done.md).** Also two of `WI004`, which the judge did not know. |

### Two changes to the judge of `bugs/history.py`

Each lets something pass that failed before. All 13 falsifications of the record of seed 8002 are caught.

| After | Now passes | Now fails |
|---|---|---|
| `40003` | A read that lacks the write, and began before a system view first said that it is not pending. | A write that stays pending, or is pending again after it was settled. |
| `WI004` | That code from `PURGE`, during a fault. A capture that is refreshed after all, if the message gives `40003` as the cause. | Any later read that lacks the first half of the purge. |

### A second reader's rulings on changed tests

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The judge after `40003` | Yes. P27 promises that the system views tell, and docs/sql.md at 9ab4a00 adds "once the table is not `pending`". The old judge asked no view, and took the first read for the outcome. | **It was not.** A write could stay pending until the run's last look, which excused every read. Now it may not be pending, with nothing broken, 30 s after its error. A 14th falsification shows that: it is missed without the rule. |
| The judge after `WI004` | Yes. P63 asks for a documented code. Its list is that of 0.2, and docs/sql.md has had `WI004` since 9ab4a00. E20 admits the half that is done, and the old judge allowed that state too. | Yes. The code passes only from `PURGE`, P45 still fails it with nothing broken, and the first half must now show. A purge in part remains an exception to P26 (E20), and is not mended by having a code. |
| Lines removed from `promises/` | None was a limit, a timing, a workload or a seed. E25 had been reworded, and is back as it was saved. | Yes. Seeds below 20,000 deal the same episodes, and new options are off by default. The planted bugs are the same five behind a variable. Their patches apply; this reader did not run them. |
| `large_scenario_waits_for_two_paused_nodes.py` | Only in that its pauses could miss the shuffle. | **It was not:** 7 s for 3 s, and a cut link for the second pause. The script of 9ab4a00 is back in `bugs/timed/`, with a new description. The newer one is beside it, with 3 s. |
| `a_shuffle_leaves_out_two_nodes_whose_disks_are_stalled` | Its 12 s could be missed by chance, and [one false alarm](bugs/false_alarm_brings_back_a_stalled_disk.md) was enough. | It now asks what ended the first attempt, which no load changes. The 12 s are kept by `bugs/timed/shuffle_waits_for_two_stalled_disks.py`. |

Each timed script was run once, at a load average of about 300, and passed. Two pauses: 1.3, 1.1 and 3.0 s, against 1.2, 0.7 and 0.8 s with all up.
By the bytes shuffled, a pause and a cut link: 1.8 against 0.6 s; two pauses: 3.0 against 1.4 s. Two stalled disks: 1.0 s. The third of these is 2.2 s longer: within the
script's bound, but past the promise's, on a machine that was overloaded. `long_scenario_redoes_a_lost_nodes_share.py` still shows: 8.6 against 3.6 s.

Two more changes were ruled on, by a reader who wrote neither:

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The waits in `interrupted_recovery_resumes_as_an_old_member.py` | Yes. Its `sleep(1)` only stood for the death of the recovering node, and a slow machine failed the set-up. | Yes. It still demands four dead nodes, and the same row from one query. The bug stops the voters for good, so no wait can hide it. |
| The clock in `a_shuffle_leaves_out_two_nodes_whose_disks_are_stalled` | Yes, for a machine that is shared: its 12 s measured the load too. | **Only together with the timed script.** By reading, the test fails without the watch, since the first attempt then ends in a node's silence. But it reads only the first retry, and passes if there is none or its words change. A later attempt that waits 15 s, which is the bug of the false alarm, is left to a unit test and to `bugs/timed/`, which `make test` does not run. That script has the old bound, and must be run with each promise check. |

Five scripts of the voters had races taken out (b9c80b9). A reader who wrote none of them ran each once on version 0.2, and each showed its bug.

| Script | Is the new one as strict? |
|---|---|
| `full_etcd_quota_kills_cluster.py` | Yes. It still demands etcd's "space exceeded" before it goes on. Only other refusals in the set-up are passed over. |
| `old_disks_erase_writes_that_running_nodes_know.py` | Stricter. The right answer is now written out, where a `WI002` could have been taken for it. |
| `present_voters_yield_to_three_former_ones.py` | Yes. The roles, waits and verdict are the same, and the roles go to the nodes that do vote. |
| `removed_voter_goes_on_voting.py` | Yes. It waits for a new removal, within the same 40 s. `votes` no longer counts another child of the node, and the set-up fails if it finds no voter. |
| `voter_bit_flip_reaches_answers.py` | Stricter. A flip must find the key, and the last one is made on a whole cluster. It is left out only when the verdict is already against. |

Three more, by a reader who wrote none of them:

| Change | Is the new one as strict? |
|---|---|
| `cp -a` of a paused node is tried up to five times (`Cluster.back_up`, `copy_folder`) | Yes. It is set-up. A failed copy is removed, only a whole one is used, the node stays paused meanwhile, and a fifth failure fails the test. |
| `a_search_asks_a_catalog_that_is_only_slow_once` | **It was not.** The check of the term moved to the caller, where no test held it, nor the number of searches. `a_catalog_that_is_only_slow_gets_a_few_looks_and_no_second_transaction` now holds both. Five searches for one are the fix's cost. |
| `padded_copy` in `trailing_spaces_beside_a_character.slt` | Stricter. The direct copy, which was refused, must give PostgreSQL's 2 and 1. The refusal is still demanded, of a copy that has passed through a capture. |

### The seeds that once failed

- **801.** The list of episodes of the run that failed was not kept. `Disk.fill` and `every_disk_filled_once` take the ballast's room again, as before dc05f6a. So
  `--seed 801 --seconds 200 --episodes every_disk_filled_once` has the fault, and `--seed 801 --seconds 600 --ruin` the deck.
- **508** is `--nodes 12 --seed 508`. Its deck is as it was; the clients of 0.2 have been added since.
- **902** failed on version 0.3, with `--hops 2` and `growth_interrupted`, which need features of that version. It cannot be run unchanged. Its `exchange_interrupted`
  is back, and with `two_down` in the growth's place the other episodes are dealt in the same order:

      --seed 902 --seconds 200 --episodes exchange_interrupted exchange_interrupted two_faults two_faults two_faults rot every_disk_filled_once limping two_down

## The runs of the round for correctness

A second reader, who wrote none of the mended code, made these. Each node was its own process. Up to seven runs shared 32 cores with several builds
(load average 100 to 400), which loosens the bound on waits. On the mended code the judge had no grace for a write that was seen.

### Whether the new episodes catch version 0.2

Each was played once (`--seconds 1`) on seven nodes, with seed 10001. Those marked * had passed, were made longer or aimed better, and were played with 10002.

| Episode | What the judge found |
|---|---|
| `wiped_seeds` | A second cluster: 3,129 answers lacked what was acknowledged. |
| `retiring_nodes_paused` | A shard was gone for good. |
| `retired_node_boots_again` | It was a member again. |
| `voters_destroyed_as_one_retires`, `foreign_folder` | The catalog never answered again. |
| `crash_loop`, `failed_disk`, `full_disk_beside_a_loss` | 133, 180 and 30 files stayed short of copies. |
| `stalled_disk` | 15 statements on healthy nodes had no reply. |
| `two_short_disks_through_a_restart` | No catalog for 120 s. |
| `frozen_machine_is_power_cycled` | Never whole again. |
| `frozen_node_whose_voter_leads` | No load was acknowledged for 120 s. |
| `two_down_under_shuffles` | A scenario waited too long. |
| `cut_link_under_shuffles`*, `two_ailing_under_shuffles`* | A read was refused. |
| `damaged_catalog`* | A table was unknown. |
| `old_catalog_on_three_voters` | 174 answers lacked acknowledged writes. |
| `cloned_disk`, `nodes_under_other_names` | **Nothing,** with seeds 10001 to 10005. Their bugs rest on races, so their passes prove little. |

The count of copies after an episode found nothing in 0.2 that another check had not. It caught both of two falsified counts in a real record.

### On the mended code

"Once" is one episode to a run. `make promises` is seed 1 on seven nodes.

| Commit | Nodes | Seed | Episodes | Failed |
|---|---|---|---|---|
| 551dbae | 7 | 1 | `make promises` | |
| | 5 | 951 | The deck, 300 s | |
| | 7 | 801 | `every_disk_filled_once`, 200 s | |
| | 7 | 10011 | The seven new ones that aim at voters, once | |
| b43facf | 7 | 1, 952 | `make promises`; the deck, 240 s | |
| | 12 | 508 | The deck, 240 s | |
| | 7 | 10012 | Nine new ones, of disks and retirements, once | |
| | 5 | 10013 | `every_disk_full` and five new ones, once | **`retiring_nodes_paused`:** a node that had been struck off gave `WI002` at once. |
| | 5 | 7001 | `bugs/history.py`, 200 s | **`53200` under `shrink_thresholds`,** twice. Once a user's change under way was seen, and then not. |
| d38b553 | 7 | 10002 | The three with shuffles and `every_disk_filled_once`, once | |
| cffb35e | 7 | 1 | `make promises`, four times | |
| | 7 | 801 | The deck, 600 s, and ruin. It did not get to `every_disk_filled_once`. | |
| | 7 | 902 | The deck, 300 s | |
| | 12 | 508 | The deck, 300 s | **[One transaction read a table without an acknowledged write](bugs/former_quorum_answers_the_old_way.md).** |
| | 5 | 10021 | Ten old ones, of commits and old disks, 480 s | |
| | 7 | 10022, 10023 | Eight new ones each, 420 s and 330 s | |
| | 26 | 10026 | `two_faults`, a cut link and two ailing nodes under shuffles | |
| | 7 | 7002 | `bugs/history.py`, 150 s | **`53200` under `shrink_thresholds`,** three times. |
| 17f28e6 | 12 | 508 | The deck, 300 s | |
| | 5 | 10031 | The deck, 360 s | |
| | 7 | 10032 | Eight new ones, of which it got to seven, 360 s | |
| | 7 | 801 | `every_disk_filled_once`, 120 s | |
| | 7, 5 | 7003, 7001 | `bugs/history.py`, 200 s | **[Writes took effect after `40003`, unannounced](bugs/users_view_does_not_tell_after_40003.md),** once and five times. |

The runs at 17f28e6 were made by a third reader, with the load average up to 880.

Not run: more than 26 nodes, `bugs/history.py` on 12, and the planted bugs, whose build failed for a full disk. Their patches apply.

## The runs of version 0.2

Nine runs at d818ea3 met 315 faults. **Eight passed and one failed, for a defect that is still open.** No answer was wrong and nothing was lost.
Four ran at a time, beside a build, on 32 cores (load average up to 283). Later commits were not checked.

| Nodes | Seed | Episodes | Faults | Answers compared | Failed |
|---|---|---|---:|---:|---|
| 5 | 811 | The short ones, hostile statements, rot, limping, disks filled once, ruin | 49 | 9,478 | |
| | 812, 813 | Voters that forget or are lost in commits, every disk full | 81 | 10,109 | |
| 7 | 801 | A mixture | 48 | 10,282 | **With every disk filled at once, the catalog stopped for 20 s, and 14 reads got `WI002`.** |
| | 815 | As 811 | 35 | 9,982 | |
| | 814, 816 | As 812 and 813 | 65 | 6,423 | |
| | 817 | `forgetful_voter`, five times | 25 | 2,765 | |
| | 1 | `make promises` | 12 | 1,792 | |

Besides those 50,831 answers, 2,378 why-not answers and 15,033 checks of transactions were right, over 888 committed transactions, 414 refreshes
and 400 loads from files. The longest scenario took 1.0 s with two nodes down, 0.15 s beside hostile statements, and 0.44 s with all up.

The runs named their episodes with `--episodes`, so a seed alone does not repeat one. Five nodes met every episode that needs only one placement group.
Seven met all but `forgotten_under_living_writers` and the restart and the blackout after `two_voters_lost_in_commits`. No larger cluster was run.

Earlier runs broke three more promises, which were mended before d818ea3. The [journal](faults.md#what-the-check-found-in-version-02) has all four.

## The runs of version 0.1

There were two last sets of runs: 1,479 faults at 93ed84e, and 1,305 at 60dd672, which mends what the first found.
The runs of a set shared 28 cores and saturated them (load average up to 960), which is why the waits are long. No answer was wrong
and nothing was lost in either. **Four of the first 17 runs failed, and all 18 of the second set passed.**

| Commit | Nodes | Seeds | Faults | Failed |
|---|---|---|---:|---|
| 93ed84e | 5 | 401, 403, 435, 501, 502 | 246 | **403, 501:** after a third voter restarted, the catalog stayed down until a fourth node returned ([bug 9](faults.md)). |
| | 7 | 303, 402, 503 to 506, 512 | 700 | **512:** the same. |
| | 12 | 507, 508, 511 | 375 | **508:** one scenario waited 4.4 s with two voters down, where 2.9 s were allowed. |
| | 26, in two placement groups | 308 | 133 | |
| | 50, in four placement groups | 350 | 25 | |
| 60dd672 | 5 | 403, 501, 601, 602, 609 | 313 | |
| | 7 | 303, 603 to 606, 608, 612, 613 | 592 | |
| | 12 | 508, 607, 614 | 294 | |
| | 26, in two placement groups | 611 | 81 | |
| | 50, in four placement groups | 350 | 25 | |

Seeds 403, 501 and 508 were run again unchanged; 512 and 308 were not. Why 508 waited is not known, so its pass proves little.

The [simulation](simulation.md) ran 100,000 seeds at both commits. Two failed at 93ed84e (26661 and 74069) and one at 60dd672 (74069),
all for a read of just over 2 s. That was mended in 428a529, where seed 7233 then showed a fault in retiring, mended in fdc7b08. At fdc7b08 all
100,000 seeds pass, and so did four short runs of this check, with 149 faults (seeds 701 to 704, on 5, 7, 12 and 26 nodes).

Earlier versions met some 4,700 faults. The [journal](faults.md) has every bug, and the runs that failed on the way.
The tables below are of the first set. In the second, 163,968 answers and 11,536 why-not answers were right, and the longest of
29,618 scenarios with two nodes down took 3.6 s, against 3.5 s with all up.

| Promise | How the record is held to it | Checks | Broken |
|---|---|---:|---:|
| **1.** An acknowledged capture or load survives any two losses. Once a create, replace or drop is acknowledged, no node answers the old way. A node with an old or empty disk catches up before it votes or answers. | Every answer tells which version of the capture and which loads it saw. It must include all that was acknowledged before it was sent, and be no version that had been replaced by then. Everything is read back after each episode, and through every node at the end. | 301,655 | 0 |
| **2, 3.** An answer equals a full rerun, and is never partial. | PostgreSQL gets exactly those loads, runs the scenario's statements and then the query. Every answer is compared, none is sampled. All answers of one version are held to the same snapshot. | 193,596 | 0 |
| **4.** A write is whole or absent. After any error but `40003` it never takes effect. | No answer may show a refused write. One in doubt may take effect at any time or never, but may not vanish once seen. Half a load fails the comparison above. | 198,159 | 0 |
| **4.** An interrupted capture finishes or is reported failed, and `whatif.captures` tells which. | Each listing is held to the history like an answer. A capture that began must end up `committed` or `failed`, and a failed one must never answer. | 12,445 | 0 |
| **5.** Relaxing the named operators brings the row back. | The sets of the query's four operators are tried on PostgreSQL. The explanations must be exactly the smallest ones, and each `relaxed_sql` must run there and return its `row`. | 13,767 | 0 |
| Errors have documented codes. `WI002` comes only after `unreachable_timeout`. | Each error's code and wait. No statement on a healthy node goes 60 s without a reply. | 120,952 | 0 |
| `WI002` comes only when something is unreachable. With two nodes down no declared scenario is refused. | While at most two nodes are down *or misbehave in any way*, the others refuse no read. While nothing is broken, no write is refused either, but for a conflict with another write. | 182,574 | 0 |
| With two nodes down no scenario waits more than 2 s longer. | Each wait on the other nodes, against the same run's longest wait with all up, plus 2 s. | 36,086 | 1 (seed 508) |
| The cluster returns by itself, also after everything restarts. `whatif.health` is truthful. | Within 120 s of each episode every node must report 0, and the next episode takes it at its word. It must not call itself whole while a node is down. With three voters back the catalog must answer, and with one node down writes must. No node may exit unless something was done to it. | 446 | 3 (403, 501, 512) |

| Scenarios, by the state of the *other* nodes | Answered | Runs' medians | Worst run's p99 | Longest |
|---|---:|---:|---:|---:|
| All up | 44,774 | 16–124 ms | 1,969 ms | 6,074 ms |
| One or two down | 36,086 | 19–360 ms | 1,568 ms | 4,385 ms |
| One or two misbehaving | 19,812 | 11–309 ms | 1,559 ms | 2,732 ms |

Of 3,322 scenarios that were sent with `EXPLAIN`, 2,192 read shards on several nodes.

The faults of those runs:

| Fault | Injected |
|---|---:|
| Kill; pause | 367; 164 |
| Stop; retire | 10; 8 |
| The voter alone dies or freezes | 15 |
| Power loss; a blackout of all | 207; 28 |
| Empty disk; old disk | 150; 162 |
| Full disk | 12 |
| Flipped bits; cut-off files | 20; 29 |
| Isolation; split; partial; one-way | 127; 9; 15; 12 |
| Loss; delay; both everywhere; delay everywhere | 23; 16; 8; 55 |
| Clock jump | 15 |
| A worker's panic; a crash inside a commit | 18; 9 |

## Version 0.1 on real machines

At 93ed84e the same clients ran for 10 minutes (seed 202) against 12 one-core virtual machines, about half busy, from a 13th.
**Every promise was kept**, through 13 faults:

| Fault | Injected |
|---|---|
| Power loss, with unsynced writes dropped | of two machines, three times, once without a reset; of all, once |
| Two machines destroyed at once, and replaced by empty ones | twice: once followed by a power loss of two more, and once during a power loss of all |
| Partitions | two isolated; four from eight; two from five of the others; one-way |
| Two paused | once |
| Delay, loss and reordering | on two machines |

All 14,910 answers and 1,187 why-not answers were right, nothing acknowledged was lost, and no read was refused with two nodes in
trouble. The longest of 6,225 scenarios with two nodes down took 1.2 s, against 1.4 s with all up. The cluster was whole again 25 s
after it had lost two machines, and 52 s after the power loss that took two. This was not repeated at a later commit.

The same faults had passed at cdecac3. A first run, at 74b1b4a, also had slow disks and wrong clocks. It found [bug 5](faults.md):
6 of 8,709 scenarios waited too long, up to 12.1 s.
