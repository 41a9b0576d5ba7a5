# With three catalogs, `--give-up` gave up both others

State: mended
Class: lost
Found by: a tester (a model), as a lead

**How it showed.** In a unit test. It was not run on real processes.

**Cause.** Once any opponent was named, `side_to_keep` asked about no other, and `settled_by` took what all of them had settled.

**Fix.** Only the named sides count as given up. The command refuses while another may have acknowledged changes, and `--give-up` can be repeated.

**Test.** `of_three_sides_none_is_given_up_with_another` in `cluster/src/voters/dispute.rs`.

**Cost.** None.
