# The migration binds each view with a question twice for every schema

State: open
Class: slow
Found by: a tester (a model) of the clients and the operator's tools

**How it showed.** Beside 40 schemas, each view of a sweep takes half a second. 200 kept a node down for two minutes, once.

**Cause.** `committed_columns` (`session/src/view_columns.rs`) tries two search paths for each schema, since a call's strings follow their asker's path.

**Fix.** None was built. A question without strings could do with one path, but it may reach a call through a view or a named scenario, also a renamed one. A path that is wrongly left out would record wrong columns for good.

**Test.** `bugs/long/slow/migration_binds_every_view_twice_for_each_schema.py`.

**Cost.** None.
