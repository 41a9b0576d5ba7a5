# Access, audit and erasure

A second reader, who wrote none of the fixes, tried to get round six promises: as a stranger, as an analyst and as a former administrator.
The cases ran on one node or two. "Read" means that the code was read and no case was run.

| Promise | What was tried | What came of it |
|---|---|---|
| A right that is taken away stays away | Changes to other users, sent without pause during a demotion. As an analyst: moving or renaming a temporary table or view into a schema, `SELECT INTO`, a change inside `WITH` or `answer()`, lists that mix temporary tables with others, `COPY` to and from the server, refreshing or altering another's capture, dropping under the wrong kind. Read: the checks at each commit, and those of open portals. | [One hole](bugs/demoted_administrator_creates_a_user.md), mended. |
| An analyst cannot change what another's statement means | Captures and scenarios named like a table later in the path, a missing schema, `$user`, a relation of `pg_catalog`, a function in `FROM`, or a name with a dot. A capture that an administrator has refreshed, which stays the analyst's. Bare names in strings, views, blocks and a scenario's schema. | [One hole](bugs/analysts_scenario_takes_a_missing_schemas_place.md), mended. |
| No bound value is read as SQL | A parameter of `what_if` that closes its parenthesis. Read: the way of parameters into a query on `pg_catalog`. | Nothing. |
| The audit line names every relation | Views, reruns, subqueries in scenarios, `sources()`, parameters of `what_if`, a scenario's schema, `CASCADE`, renames, `PURGE`, statements that fail. | Nothing new. [A killed node](bugs/killed_node_leaves_no_audit_line.md) leaves no line. `CREATE SCENARIO`, which reads no rows, has its tables as written. |
| Nobody takes all memory, disk or connections | Many captures under a quota, and a query that spills. Read: both lobbies, the places for administrators, and each user's share of what sessions keep. | [Captures](bugs/analysts_captures_fill_the_disk.md) and [spills](bugs/spills_fill_the_disk.md) each filled the disk. Both are mended. |
| Verifiers, keys and rows are their owner's | The mode of every file of a node and a cluster. The peers' and etcd's ports without a certificate. HTTP with foreign `Host`s, a form's content type, and empty passwords. Passwords in statements that do not parse. Read: the workbench, which sets no HTML from text. | Nothing. Two nodes give the same salt for a user that does not exist. |
| After `PURGE` the value is nowhere | A marked text was sought in every file after `DELETE`, `UPDATE`, `TRUNCATE`, `DROP COLUMN` and a rename; under captures with `WHY NOT`, over a view, in a subquery, only in a class, and altered after the delete; and after nine kinds of failure that quote it. | Nothing. Without `PURGE` the search finds it. For a repair and quarantine, see [deleting.md](deleting.md). |

`pg_stat_activity` withholds the comments of a statement on users, and of a `COPY` whose URL is withheld. A comment after such a statement's
semicolon belongs to the next, and shows to its user and to administrators. A leading comment leaves at least 256 bytes of the statement in
sight, though one inside it can hide the rest, as in PostgreSQL. `whatif.pending` tells only names, which every user can list anyway.

What is left:

- The bytes of failure texts that version 0.2 stored [stay in the voters' files](bugs/old_failure_texts_stay_in_the_voters_files.md).
- A commit of tables checks its user's rights just before its swap, and not in it. A demotion can land between the two.
- Each bound on an analyst is a share of what is free, so temporary tables, captures and spills together can take more than half.
