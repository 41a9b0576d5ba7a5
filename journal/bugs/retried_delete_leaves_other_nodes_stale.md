# After a `DELETE` that was sent again had been acknowledged, other nodes still showed the row

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The first one's node died after the swap. The second found nothing to delete, and so announced
nothing.

**Cause.** A writer could see a change of which other nodes had not been told.

**Fix.** As for [write_vanishes_after_it_was_seen](write_vanishes_after_it_was_seen.md): no change is enacted before all
nodes are warned.

**Test.** `simulation::leases::what_one_node_has_shown_all_do_though_the_writer_dies`.

**Cost.** None beyond that.
