# COPY … INFER does not see a table that its name stands for, unless that is in the first schema of the path

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** It makes a second table, and loads that. With a temporary table `fees`, `COPY fees … INFER` says COPY 1, and `fees` stays empty. The row is
in a new public.fees, which outlives the session. Under `search_path = mine, public`, a repeated `COPY calls … (INFER, NEW_FILES)` loads every file a second
time, into a new mine.calls. That then hides public.calls, with all rows that came otherwise. The default path has "$user" first, so it is enough that a schema
of the user's name is made. There is no notice. Without INFER both loads find their table.

**Cause.** crates/language/src/parse/copy.rs gives the name `Role::Created` under INFER, so it is resolved as CREATE TABLE's is, and never looked up along the
path.

**Fix.** The name has a role of its own, `Role::Inferred`. It is looked up along the path, and placed as a new table's only if it stands for nothing.

**Test.** `infer_loads_the_table_that_its_name_stands_for` in `load_inferred.rs`.

**Cost.** None.
