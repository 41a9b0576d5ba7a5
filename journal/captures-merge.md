# Merging a capture's commit

## The problem

A capture may take hours to make, and its commit wrote back what its snapshot had. Testers showed five bugs of that one kind. A replacement
compared nothing, and so undid schedules and owners, and could take a fresh id from under a view. A refresh compared too much, the
manifest's name, and so failed after a comment.

## Options

None was timed: all of them cost a few look-ups in memory for each attempt to commit.

| Option | Why not, or why |
|---|---|
| Fail a replacement whenever the entry has changed | Right, but a capture that refreshes itself every minute could never be replaced by one that takes two. |
| Run captures through the transactions' three-way merge | That merges by appended rows, and keeps no pins. And who is to own the result depends on the user, whom `tables` does not know. |
| Compare each part with the snapshot's, and take the side that changed it | A replacement's owner is no part that it changes, but follows from the present one. So the rule would have to be applied again anyway. |
| **Decide all but the content at the commit** | Chosen. The statement carries an intent and its content. The outcome is that of its having come last, so there is one case to reason about. |

The same function runs once before the work, on the snapshot, so that a statement which is bound to fail does so at once.

Content is told by the definition, `captured_at`, the pinned versions and whether it is a clone. Files do not count, so a merge of layers is
no change, and the list of merged manifests that each capture kept is gone.

## What a plain merge would have broken

The old conflict also guarded three things by accident. They are now checked for their own sake.

- A scheduled refresh must not commit after `REFRESH MANUALLY` has been acknowledged. It fails if the period or the owner has changed.
- A refresh must not feed a new owner who may not read the tables. The merged owner is checked in each attempt, and the swap relies on her account.
- `PURGE` must not overwrite a clone of the same content that has taken the name. So being a clone is part of the content.

## Wrong guesses

- That a grant could announce itself to a pin by stamping it anew, and so leave its manifest alone. A node takes only a changed value for news.
  So the refresh now knows a version by its files.
- That a test could hold a statement still by not polling it. It then holds the catalog's lock. `overlaps.rs` stops it at a failpoint instead.
