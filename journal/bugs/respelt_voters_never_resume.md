# After all nodes' addresses are spelt anew, the catalog never starts

State: mended
Class: faults
Found by: a second reader

**How it showed.** A second reader restarted five nodes as `LOCALHOST`. That had worked before votes were tied to addresses.

**Cause.** The address was compared as text.

**Fix.** A report names its node, so a voter can tell whether its member's address leads to itself.

**Test.** `bugs/mended/clusters/respelt_voters_never_resume.py`.

**Cost.** None.
