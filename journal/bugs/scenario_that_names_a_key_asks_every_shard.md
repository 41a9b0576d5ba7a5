# A scenario that names one key asks every shard

State: open
Class: slow
Found by: the test that was deleted with the former evaluator

**How it shows.** `WHAT IF (UPDATE calls … WHERE customer = 77) SELECT * FROM bills` goes to all nodes, and so waits for the slowest. Version 0.5 asked one. On 200 machines such a scenario took about 110 ms, and a quote, which asks one holder, 13.

**Cause.** The former evaluator kept the baseline's totals at the coordinator, and corrected them from one shard. Each circuit has the baseline of only its own shards.

**Fix.** None has been tried. The coordinator could keep each stage's gathered baseline, and ask the named shards for their rows before and after.

**Test.** `bugs/long/slow/scenario_that_names_a_key_asks_every_shard.py`.
