# Voters on old disks erase an acknowledged load, though running nodes know of it

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Three voters were restored while two were away. The nodes without a vote followed them back in time.

**Cause.** A resumption compared only the voters' logs.

**Fix.** A writer that finds four voters caught up takes a *mark* of how far their logs reach, and sends it with its notice. Every node
saves the latest, and tells it in each question and reply. No log that ends before a mark resumes. Revisions would not do: they cannot be
read off a stopped log, and a bare quorum may rightly forget some.

**Test.** `no_log_resumes_behind_a_witness`, and `bugs/mended/clusters/old_disks_erase_writes_that_running_nodes_know.py`.

**Cost.** Each look for the margin asks a voter twice, not once. Every node syncs a small file after a commit, in the background and at most
ten times a second.
