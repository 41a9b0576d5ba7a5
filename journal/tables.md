# Tables that change

A table only grew, a capture did not know which rows it came from, and `BEGIN` promised nothing. All three come from one gap: the catalog
could swap one name at a time, and kept an old manifest only while some node was reading it. No option below was built twice, so the
choices rest on argument, and on the tests named at the end.

## Committing several names

| Option | Why, or why not |
|---|---|
| One root that lists all names | Snapshots and commits come free. But all writers collide, each write sends the whole list to every node, and one proposal in doubt stops every read. |
| The same proposal under each of its keys | Quadratic in the names, and a schema script has dozens. |
| **One proposal, and an empty lock for each key** | Three operations a name. Writers of other names never meet. |

A proposal must be enacted once it is made, and enacting takes more operations than proposing. etcd would accept the first step and refuse
the second for ever, so the size is checked beforehand: about 1,300 names with our voters, and 38 on an etcd with its default limit.

## One snapshot, without asking the catalog

Drivers put every read into a transaction, so a snapshot must cost what a lookup did. The first idea was to take the cache as it is. That is
wrong, because notices overtake each other: if one commit changes `a` and `b`, and the next `b` again, the second notice brings the first
commit's `b` without its `a`. Going to the catalog whenever a notice is pending is right, but puts it on the path of scenarios during any load.
So a notice carries a digest of all names, and the catalog is asked only if the cache does not match it.

A snapshot keeps everything that it lists. For a block that is what PostgreSQL does too. For a load or a capture it would keep `DROP` from
freeing a full disk, so those narrow their snapshot to one name.

The check under faults found what the design had missed. After all nodes restarted in the middle of a commit, a scenario got `WI002` at once
for a name that was in doubt and that it had not asked for up front. Such a lookup now waits like any other.

## Pins

Listing the pinned manifests in the capture's own would have had repair, collection and health each follow references, and `DROP TABLE`
rewrite every capture. A pin is instead **a second name** for the version's manifest. Nothing that goes by names had to change, and dropping
a table drops its pins in the same commit. What is new is that a commit may take up a manifest that is only superseded; `commit/change.rs` says why that is safe.

## Appends never conflict, and files are merged

An `UPDATE` must keep the rows that were appended beside it. Comparing lists of files fails as soon as small files are merged across the
snapshot, and then a lone client gets `40001` from a merge that its own inserts set off. Holding merges back for open transactions cannot work,
since nobody knows of a snapshot until it writes. But appending and merging both keep the order of rows, so the new rows are those past the old
count, and at most one file in each group has to be cut.

## Which files an `UPDATE` rewrites

Statistics alone give too many: every file of a shard spans all its customers. A scan can be given constant columns for each file, which
`ADD COLUMN` needs anyway, so the file's number is one more of them, and a grouped count finds exactly the files that change. The cost is a
second reading of those files. Deletion vectors would save the rewrite, and slow every scan and capture after it.

The rewritten rows pass through the statement's node, which is fine for corrections and bounds the speed of changing a whole large table.

## Views and the search path are text

`WHY NOT` names an operator by its text and returns SQL that runs anywhere, so a capture over a view needs the view written out in any case.
Doing that for every statement leaves the binder as it was. The price is a second parse, and that names inside strings are out of its sight.

A wrong guess: that a plan shows which columns have a declared scale, for `CREATE TABLE AS`. The binder drops `p::numeric`, so later rows were
rounded. Casts are now read from the text.

## How it is tested

The simulation has a second load, of commits to two of three names, rewrites and pins, under the same faults as the first.
`crates/session/tests/it` runs scripts of changes beside PostgreSQL, and `whatif-bench fuzz --with-changes` really makes random changes between scenarios,
asking before and after each refresh.

## What came later

[refresh.md](refresh.md) tells how captures came to follow the changes, and [lakes.md](lakes.md) of external tables.
