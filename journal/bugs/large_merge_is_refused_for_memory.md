# A `MERGE` of 600,000 short rows gets `53200` on 512 MiB

State: open
Class: refused
Found by: a tester (a model) as a lead, and then a developer

**How it showed.** It is refused at once, and changes nothing. The manual allowed four million rows.

**Cause.** The pairs that it matches become lookups in its plans. They are held as single values, which with their copies take about 800 bytes a pair, and must fit a quarter of the memory.

**Fix.** None was built. To edit in lots is not sound: rows have no identity, so a later lot could meet a row that an earlier one has changed. It needs lookups that hold vectors. Merge a part of the source at a time.

**Test.** `bugs/open/refused/large_merge_is_refused_for_memory.py`.

**Cost.** None.
