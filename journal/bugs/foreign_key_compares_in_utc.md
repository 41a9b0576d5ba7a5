# A foreign key compared a `timestamptz` with a date in UTC

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** A session in Berlin had a row refused that joined its parent, and one stored that joined none.

**Cause.** The key's cast had no zone. No zone would be right: a row that joins its parent in one session joins none in another.

**Fix.** An enforced foreign key between `timestamptz` and `date` or `timestamp` gets `0A000`, also when a change of type would make one.

**Test.** `golden/constraints_at_their_edges.slt`.

**Cost.** PostgreSQL accepts such a key. Here it needs one type on both sides, or `NOT ENFORCED`.
