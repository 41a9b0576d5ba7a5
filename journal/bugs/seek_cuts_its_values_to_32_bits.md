# `SEEK` cut its values to 32 bits

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** On a cluster, a search from 0 to 10,000,000,000 said `not_monotone`, with a result that its value did not give.

**Cause.** `Trials::look_ahead` put integers and bigints into one plan, whose column took the first point's type. `to_arrow` then cut the bigints on their way to other nodes.

**Fix.** `Subject::together` itself declines points that are not alike. `to_arrow` asserts that each value fits its type.

**Test.** `questions::seek_tries_integers_and_bigints_apart`, and `no_value_is_cut_to_fit` in `exact`.

**Cost.** A search across that limit asks its points one by one. A vector whose bounds do not prove a fit is read once more.
