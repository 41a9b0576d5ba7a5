# Sheets, figures and exports were of different versions

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** After a change or a refresh they differed until the next poll, and a file for good. A stale capture's sheet lost the rows that fed nothing.

**Cause.** Only the poll told of a new version. The sheet read today's table until then, and an export was a request of its own.

**Fix.** Each answer tells its capture's version, the sheet reads the captured rows, and an export is asked together with its view ([why](../one-version-on-the-screen.md)).

**Test.** `Versions` in `clients/workbench_versions.py`.

**Cost.** An export asks its view again.
