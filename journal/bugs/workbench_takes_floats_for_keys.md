# The workbench took a float for a key, and sorted floats as text

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A row whose `double precision` figure changed was shown as vanishing and appearing, and no difference was given.

**Cause.** Only integers and numerics counted as numbers.

**Fix.** A float is a measure, and is subtracted by the digits that it is shown with. A result with `NaN` or an infinity among its measures is shown uncompared.

**Test.** `test_a_float_is_a_measure` in `whatif/tests/clients/workbench.py`.

**Cost.** None.
