# Six small faults of the workbench

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** A filter refused `1,000`. A pasted sheet's header became a row. An empty file was called "not in UTF-8", and a ragged one showed a library's code. Goal seek said −0.01% for no change. Back left the workbench.

**Cause.** Only some fields read a number as the page shows it. A header was known only by both its names. The parser's errors were passed on. `SEEK` gives any of the values that rounding makes equal. Tabs were not in the browser's history.

**Fix.** `literal` reads all numbers. A first line is a header if it has either name, or a word beside no row's key. Errors are put in words. Goal seek also asks for the total at no change, and prefers that. Each tab is an entry of the history.

**Test.** `Figures` and `Places` in `clients/workbench_versions.py`.

**Cost.** None.
