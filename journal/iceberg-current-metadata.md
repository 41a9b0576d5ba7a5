# Which Iceberg metadata is current

**The problem.** We ask no catalog, and took the file with the highest number. Three bugs came of that: a
[failed commit was read](bugs/iceberg_metadata_that_was_never_committed_is_read.md), and a table stayed at its old rows after
[a move to another catalog](bugs/iceberg_is_stale_after_a_move_to_another_catalog.md) and after
[`write.metadata.path` was set](bugs/iceberg_is_stale_after_its_metadata_path_is_set.md). None gave an error or a notice.

| Option | Why not, or why |
|---|---|
| Take the latest by `last-updated-ms`, or follow `metadata-log` | It mends the move alone. A failed commit is the latest, and has a sound log. |
| Ask the catalog | It is the only whole answer, and a feature: a client and credentials for each kind of catalog. It came [later](iceberg-rest-catalog.md), for REST. |
| Read only a named file | Right, but a Hadoop table's folder proves its commits, and schedules could follow no table. |
| **Read what is named or proved, and guess only when asked** | No default gives a wrong answer. The request is in the location, so it needs no stored field. |

Only the last was built. An existing table needed `ALTER TABLE … SET LOCATION`, since dropping it takes its views and grants.

**The guess still looks for evidence.** It would have been enough, one might think, to refuse metadata whose `write.metadata.path` names
another folder. But PyIceberg writes the very commit that sets the property to the new folder, so the old one has no trace.
Hence the search of the table's other folders. It is bounded, and leaves out data and partitions, which may be many.

**What stays.** Under a guess, a commit that has failed is read until the next one makes a rival for its number. A catalog that sends
metadata out of the table's folder leaves no sign for a guess, nor in a folder that Hadoop's catalog once kept.
