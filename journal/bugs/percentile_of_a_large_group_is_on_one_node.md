# A percentile of a large group is found on one node

State: mended
Class: slow
Found by: timing the operator's hour on four nodes

**How it shows.** `with_demand` of `scale/tariffs.toml` took its coordinator 0.7 s for 200,000 customers, and the other nodes next to nothing. With 10 million on 200 machines it took 10 s.

**Cause.** A percentile is a window, and all rows of a partition go to one node. A grand total is one partition.

**Fix.** Repeated values are counted first, and others are [narrowed down in rounds](../percentiles.md). That leaves floats, dates, `mode`, and a fraction that is no constant.

**Test.** `percentiles::percentiles_in_rounds_are_postgresqls`.
