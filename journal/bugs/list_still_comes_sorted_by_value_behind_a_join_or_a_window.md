# array_agg over unnest still sorts a list by value if the view with the list is a join's right side, or a window or an ORDER BY of the row's key lies between. 0.6 too

State: mended
Class: wrong
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Order::of (build/inherit/mod.rs) drops the runs of a keyed join's right side, and those under a Sort or a Window.

**Fix.** A side that has runs keeps them in any join, right and full ones too. A sort or a window whose keys do not read a run's members [leaves them in their order](../runs-of-rows.md#through-sorts-windows-and-joins).

**Test.** `dialect/runs.sql`, `a_list_is_rebuilt_whatever_lies_between` in `random_forms.rs`, and `joined` in `whatif-bench fuzz --orders`.

**Cost.** One more window where such an order shows. Earlier captures of such queries are in doubt.
