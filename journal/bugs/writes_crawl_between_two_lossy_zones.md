# Writes crawl while the links between two zones of three lose packets

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** At 30% loss, a client in one of the two zones got one to three commits in 30 s. Beside one lossy node it got a hundred.

**Cause.** A node [steps aside](writes_crawl_beside_a_lossy_zone.md) only if the fault is plainly its own. Here neither end is more to blame, and both cannot go.

**Fix.** Where both ends have found the loss, [the zone whose name sorts later steps aside](../who-can-do-the-job.md). [A milder loss](writes_crawl_beside_a_mild_loss.md) is still not noticed.

**Test.** `of_two_zones_with_lossy_links_between_them_one_steps_aside` in `simulation/stepping_aside.rs`, and `a_zone_takes_no_blame_for_neighbours_that_are_only_slow_to_answer`. `bugs/timed/writes_crawl_between_two_lossy_zones.py` has real processes.

**Cost.** Links between two zones that are saturated for long can pass for lossy.
