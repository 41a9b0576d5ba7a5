# The workbench has some smaller faults

State: open
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** 

- For a user who has only the capture, every quantity's lever is a percentage, so typing 0.5 for a discount gives `discount * 1.005`. The lever does show "+0.5%".
- Ids are shown and summed as amounts, and an empty total reads "null". Goal seek meets the baseline at −0.01%.
- A filter lacks the values that only the scenario makes.
- Ticks carry into the next capture that is made, and "Pick by" alone makes no lever.
- The fixed Total column cuts figures at 1,280 pixels, many tabs hide their marks of staleness, and "Failed to fetch" outlasts a retry.
- A file with 400 long headings is refused, since its statements do not fit in an address.
- With one node of three dead, "Losses survived" can still read 1.

**Cause.** Each has its own. The lever's kind is guessed from the column's least and greatest value, which such a user is not told.

**Fix.** None yet. **Any SQL** sets a value outright.

**Test.** `test_an_empty_total_is_not_called_null` in `clients/workbench.py` is expected to fail. The others have none.

**Cost.** None.
