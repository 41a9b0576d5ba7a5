# A query with the word `version` or `current_user` in it is computed in floats, or loses its error

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `0.1 + 0.2` gave `0.30000000000000004`.

**Cause.** Any query without tables that had such a word, and that our binder refused, went to DataFusion.

**Fix.** Only a call of one of the server's functions counts. DataFusion gives the calls' values, and our engine
computes the rest (`pg_catalog/calls.rs`). Where a query does go to DataFusion whole, `pg_catalog/vetting.rs` refuses
what that computes in its own way: fractions, arithmetic that may overflow, and functions that are not on its list.

**Test.** `what_is_around_a_call_of_the_servers_functions_is_computed_exactly` and
`the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` in `whatif/tests/it/protocol.rs`.

**Cost.** Such constructs get `0A000` beside the catalog's relations. No document offered them.
