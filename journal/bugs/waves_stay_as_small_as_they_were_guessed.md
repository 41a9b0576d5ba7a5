# A small result that was thought large is gathered one shard at a time, so a rerun with percentiles does not end on 200 machines

State: mended
Class: slow
Found by: the operator's hour on 200 machines, and the holders' logs on 24

**How it showed.** The rerun of `with_demand` took 27 to 35 s on 24 machines, which were idle for nine tenths of it, and was cancelled after 278 s on 200. Two of its three passes asked each shard in turn, at 170 ms each.

**Cause.** The counts by bucket were estimated at a row for each call. Waves went by that estimate to the end, however small they turned out.

**Fix.** A wave that has left room is followed by one of up to eight times its shards. If such a wave does not fit, the rest go by the estimate again. To mend this one estimate was rejected, since any filter or grouping can be guessed too large.

**Test.** `shuffle::waves_grow_while_they_turn_out_small`.

**Cost.** One wave may be computed twice, where late shards have far more rows than early ones.
