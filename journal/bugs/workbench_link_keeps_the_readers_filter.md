# A link showed other figures than its sender saw

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** The reader's own filter and measure stayed, and her later edits to the same lever were overwritten.

**Cause.** `redraft` laid the link's settings over the tab's, and matched steps by id.

**Fix.** A link replaces all settings. A step that differs from all of the link's stays behind them, switched off.

**Test.** `test_a_link_gives_its_senders_figures_and_keeps_later_edits` in `clients/workbench.py`.

**Cost.** None.
