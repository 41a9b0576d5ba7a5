# A catalog that has lost a name, and one write of the ledger's stamp, is believed

State: open
Class: lost

**How it showed.** A second reader took a name out of an operator's own etcd, and one write off `state/stamp`. The nodes
then said that the table does not exist, and so take its files for garbage. It is what remains of
`lost_stamp_turns_the_ledger_off`.

**Cause.** Stamps that differ by a few writes are what a change by version 0.2 leaves, and after one the digest is made anew.

**Fix.** None yet. Three were thought through, and none was built:

- To hold the stamp's revision to those of the ledger's entries helps only until the next write, which stamps it anew
  before any node has read the state.
- To refuse a difference that has shrunk would stop a healthy cluster whose catalog has forgotten a change by version 0.2.
- To ask for a sign that version 0.2 has run, such as a heartbeat that names no process, would close it. But that sign
  must outlast the node's upgrade until the digest has been made anew. This is the one to try.

**Test.** `bugs/open/lost/rolled_back_stamp_passes_for_version_0_2.py`.

**Cost.** None.
