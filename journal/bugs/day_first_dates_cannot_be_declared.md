# 01/04/2026 was always loaded as 4 January

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** Prices from April and July began on 4 and 7 January.

**Cause.** `DateStyle` was fixed.

**Fix.** A load refuses such a date until the session has set an order. See [misreads.md](../misreads.md).

**Test.** `load_dates`.
