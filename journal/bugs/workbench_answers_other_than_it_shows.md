# The workbench answered or saved another scenario than the one on the screen

State: mended
Class: wrong
Found by: an outside review

**How it showed.** "Save as…" saved the last text that had run. A poll wiped a field in mid-word. A filter's box outlived "reset all". A link's typed SQL stood beside "Difference 0.00" before it had run. A slider moved customers to a plan that does not exist, without a word.

**Cause.** The levers' boxes, the editor's text and the statement that ran were three states.

**Fix.** The scenario is one list of steps, from which the controls and the statement are both made. While a step has text that is not applied, there is no figure and nothing is saved. A key is picked from its table, and one that no row has is pointed out.

**Test.** The class `Levers` in `workbench.py`.

**Cost.** None.
