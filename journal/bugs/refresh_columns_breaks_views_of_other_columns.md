# `REFRESH COLUMNS` breaks every view of a table whose lake has dropped a column, though no view reads that column

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** A view reads only `fee`, and the lake drops `note`. `REFRESH COLUMNS` succeeds without a notice, and the view gets `42703` from then on.

**Cause.** A view is bound to all its tables' columns, and nothing keeps a lake from dropping one.

**Fix.** A view goes on without a lost column that its text neither names nor can take by place. One with a question or an inner list of names is still refused.

**Test.** `LaterColumns` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
