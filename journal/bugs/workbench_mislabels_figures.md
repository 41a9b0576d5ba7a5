# The workbench shows differences under "Values of", and a rise from a loss as a negative percentage

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Moving sales between shops showed zeros as values. Halving a loss showed −50%.

**Cause.** The heading went by the total and the cells by each other, and the percentage divided by a signed baseline.

**Fix.** One test serves both, and the percentage divides by the baseline's size. Also: a sum of NULLs shows as null,
2.5 and 2.50 are one key, and the schema of a table or a capture is no longer quoted as a part of its name.

**Test.** `test_figures_are_what_they_are_called` and `test_a_grid_of_differences_that_cancel_out_is_called_so` in `whatif/tests/clients/workbench.py`.

**Cost.** None.
