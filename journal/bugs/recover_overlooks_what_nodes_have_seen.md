# A recovery said that no node knew of a lost change, though two had noted one

State: mended
Class: faults

Found by: a tester

**How it showed.** Two of three nodes lost their `voter` folders, and the third came back on a backup. The recovery gave up a later table, and said "No node knows of a change that it lacks".

**Cause.** It went only by the marks in the voters' folders. Each node also notes in `seen` how many changes there have been.

**Fix.** It asks the nodes for that too, and says that changes are lacking if the recovered catalog has fewer. A node notes a change a moment after it is made, so the sentence keeps its hedge.

**Test.** `bugs/mended/clusters/recover_overlooks_what_nodes_have_seen.py`.

**Cost.** A new call, which older nodes do not answer, and one more read of the recovered catalog. A change that was enacted but never acknowledged is reported too.
