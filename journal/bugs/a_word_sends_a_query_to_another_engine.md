# A query with the word `version` or `current_user` in it is computed in floats, or loses its error

State: mended
Class: wrong

**How it showed.** `0.1 + 0.2` gave `0.30000000000000004`.

**Cause.** Any query without tables that had such a word, and that our binder refused, went to DataFusion.

**Fix.** Only a call of one of the server's functions counts, and only if the binder does not know a name.
`pg_catalog/vetting.rs` then refuses what DataFusion computes in its own way: fractions, arithmetic without the catalog,
and functions that are not on its list.

**Test.** `the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` in
`whatif/tests/it/protocol.rs`.

**Cost.** Arithmetic beside a call of a server's function gets `0A000`. No document offered it.
