# Access, audit and erasure

A second reader, who wrote none of the fixes, tried to get round six promises: as a stranger, as an analyst and as a former administrator.
The cases ran on one node or two. "Read" means that the code was read and no case was run.

| Promise | What was tried | What came of it |
|---|---|---|
| A right that is taken away stays away | Changes to other users, sent without pause during a demotion. As an analyst: moving or renaming a temporary table or view into a schema, `SELECT INTO`, a change inside `WITH` or `answer()`, lists that mix temporary tables with others, `COPY` to and from the server, refreshing or altering another's capture, dropping under the wrong kind. Read: the checks at each commit, and those of open portals. | [One hole](bugs/demoted_administrator_creates_a_user.md), mended. |
| An analyst cannot change what another's statement means | Captures and scenarios named like a table later in the path, a missing schema, `$user`, a relation of `pg_catalog`, a function in `FROM`, or a name with a dot. A capture that an administrator has refreshed, which stays the analyst's. Bare names in strings, views, blocks and a scenario's schema. | [One hole](bugs/analysts_scenario_takes_a_missing_schemas_place.md), mended. |
| No bound value is read as SQL | A parameter of `what_if` that closes its parenthesis. Read: the way of parameters into a query on `pg_catalog`. | Nothing. |
| The audit line names every relation | Views, reruns, subqueries in scenarios, `sources()`, parameters of `what_if`, a scenario's schema, `CASCADE`, renames, `PURGE`, statements that fail. | Nothing new. [A killed node](bugs/killed_node_leaves_no_audit_line.md) left no line, which is mended. `CREATE SCENARIO`, which reads no rows, has its tables as written. |
| Nobody takes all memory, disk or connections | Many captures under a quota, and a query that spills. Read: both lobbies, the places for administrators, and each user's share of what sessions keep. | [Captures](bugs/analysts_captures_fill_the_disk.md) and [spills](bugs/spills_fill_the_disk.md) each filled the disk. Both are mended. |
| Verifiers, keys and rows are their owner's | The mode of every file of a node and a cluster. The peers' and etcd's ports without a certificate. HTTP with foreign `Host`s, a form's content type, and empty passwords. Passwords in statements that do not parse. Read: the workbench, which sets no HTML from text. | Nothing. Two nodes give the same salt for a user that does not exist. |
| After `PURGE` the value is nowhere | A marked text was sought in every file after `DELETE`, `UPDATE`, `TRUNCATE`, `DROP COLUMN` and a rename; under captures with `WHY NOT`, over a view, in a subquery, only in a class, and altered after the delete; and after nine kinds of failure that quote it. | Nothing. Without `PURGE` the search finds it. For a repair and quarantine, see [deleting.md](deleting.md). |

`pg_stat_activity` withholds the comments of a statement on users, and of a `COPY` whose URL is withheld. A comment after such a statement's
semicolon belongs to the next, and shows to its user and to administrators. A leading comment leaves at least 256 bytes of the statement in
sight, though one inside it can hide the rest, as in PostgreSQL. `whatif.pending` tells only names, which every user can list anyway.

## Another reader

| Aim | What was tried | What came of it |
|---|---|---|
| Rights at the commit | A demotion during a pause just before the swap. As a former administrator: changes to herself and others, `PURGE`, and others' captures, scenarios and schemas. | [One hole](bugs/demotion_lands_between_check_and_swap.md), mended. |
| A scenario in the path | Scenarios named like every reserved schema, `$user`, a user or a schema. An analyst's in the path of `what_if`, `answer`, a view, `COPY`, `INSERT`, `UPDATE` and `CREATE TABLE AS`. One whose owner is demoted or dropped. | Nothing. |
| The disk | Captures that are dropped while a transaction is open. Read: the bound on spills. | [One hole](bugs/dropped_captures_fill_the_disk.md), mended. |
| The extended protocol | Random pipelines against PostgreSQL, with portals, savepoints, `COPY`, DDL and errors. Ten kinds of query, bound or suspended while their tables and captures were changed and dropped and two of five nodes were killed. 3,800 writes that raced with a cancel or a timeout. | No wrong row, and no write that an error left behind. Unlike PostgreSQL, a read-only transaction [could not write to temporary tables](bugs/read_only_refuses_temporary_tables.md), and a portal that is finished or empty can be executed in a failed block. |
| Panics | Three nodes that panic at random in binding, planning, both executors and shuffles, under 1,657 queries, scenarios and writes. | Each answer was right or `XX000`, each write whole or absent, and no node exited. |
| Clients that do not read | Up to 18 at once, of shuffles, `COPY`, sweeps, `COMPARE`, reruns, `sources()`, polynomials and notices, beside a client that reads, writes and captures. | That client was always served. [Sweeps waited for each other](bugs/crowded_sweeps_wait_for_each_other.md), and [a notice could halt its statement](bugs/unread_notice_halts_its_statement.md). Both are mended. |

`PURGE` was not tried again. A third reader tried the ports without a certificate and the modes of files, and found [the logs of a local cluster](bugs/local_clusters_logs_are_anybodys.md).

A fourth read what had changed since, against all six promises, and aimed cases at long names, read-only transactions and `IF NOT EXISTS`. That found [one hole](bugs/analysts_long_name_turns_anothers_statement.md), which is mended.

A fifth ran cases on one node. A demoted and a dropped administrator tried open blocks, a prepared write, users, `PURGE`, others' sessions and a stalled log. A stranger tried to sign in, over HTTP too.
The line of a query on a view, the modes of files, and a search after `PURGE` were as promised. Bound values and the taking of all memory or connections were not tried again.
Only [the fix for long names](bugs/analysts_long_name_turns_anothers_statement.md) was at fault, and is replaced.
Eight clients of a node whose log goes to a pipe got no refusal when it was paused for 11 s, or for 3 s with its reader, or when the reader paused for 1.5 s.
While the log was stalled, an administrator reached no table or capture by a view, a subquery, `answer`, `what_if` or `sources`.

What is left:

- The bytes of failure texts that version 0.2 stored [stay in the voters' files](bugs/old_failure_texts_stay_in_the_voters_files.md).
- A name that stands for nothing is anybody's to take. So an analyst's capture is read where another's statement or scenario would have failed
  for want of a table. `CREATE TABLE IF NOT EXISTS` [does not settle for it](bugs/if_not_exists_settles_for_an_analysts_capture.md).
- An open transaction, an analyst's too, keeps the room of all that is dropped meanwhile, until an administrator ends its session.
- Each bound on an analyst is a share of what is free, so temporary tables, captures and spills together can take more than half.
