# After the upgrade from 0.4, a capture over pandas' periods fails with an error that names no remedy

State: open
Class: refused
Found by: a tester (a model) of upgrades

**How it showed.** Each question got `0A000` about the column's type, where a capture in doubt should be rerun or get `WI001`.

**Cause.** Its pin has the `bigint` that 0.4 took a period for. The migration reads no file, and so does not mark the pin.

**Fix.** None was tried.

**Way round.** `ALTER TABLE … REFRESH COLUMNS`, and then `REFRESH CAPTURE`.

**Test.** `bugs/open/refused/capture_of_pandas_periods_is_not_rerun_after_the_upgrade.py`. It needs an earlier program in `EARLIER`.

**Cost.** None.
