# One node on another cluster's folder keeps the others from ever starting their catalog

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The other four saved its list of voters, which none of their logs belonged to.

**Cause.** A membership named no cluster, and the one with the higher index won.

**Fix.** It names its cluster, and every question and reply passes one check (`Voter::hear`). A stranger counts as silent. A node that finds
itself outnumbered by another cluster exits with a message, and its folder is left alone.

**Test.** `nothing_is_taken_from_another_cluster`, and `a_node_on_another_clusters_folder_is_turned_away_and_its_log_is_left_alone`.

**Cost.** Memberships have new fields, which 0.2 ignores.
