# The workbench has some smaller faults

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** Each had a cause of its own.

| Fault | Fix |
|---|---|
| For a user who has only the capture, every quantity's lever was a percentage. Its kind is guessed from the column's bounds, which she is not told. | Without bounds nothing is guessed: the lever has both fields. |
| Ids were summed as amounts. | A stored integer that is named as an id is no measure. |
| An empty total read "null". | It reads "none". |
| A filter lacked the values that only the scenario makes. | One on a key lists those of both sides. |
| Ticks carried into the next capture, and "Pick by" alone made no lever. | They are cleared, and the form says what is missing. |
| "Failed to fetch" outlasted a retry. | A retry asks again for all that has failed. |
| With one node of three dead, "Losses survived" read 1. | It reads "unknown" unless the cluster is whole. |
| The fixed Total column cut figures, and many tabs hid their marks of staleness. | The column scrolls, and the tabs wrap. |

[Two more are open](workbench_refuses_a_file_of_many_long_headings.md).

**Test.** `clients/workbench.py` has one for each row but the last.

**Cost.** While a filter is shown, each new scenario is asked once more, for its values.
