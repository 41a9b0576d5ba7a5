# An analyst's capture in `public` makes another user's bare table name fail

State: mended
Class: security
Found by: not recorded

**How it showed.** With `search_path = public, sales`, an administrator's `SELECT * FROM pay` got `42P09` once an
analyst had made `public.pay`. With her own schema in the path too, and a capture of that name in both, hers was read in
the table's place.

**Cause.** Every analyst may capture in `public`. `analyst_shadows_a_table` refused such a name, and looked only at the
first two relations that had it.

**Fix.** For a bare name, a capture or scenario that is neither the user's own nor an administrator's comes after all
else (`SearchPath::settle`). A dropped user's no longer pass to `whatif`, which would make them trusted.

**Test.** `access::an_analysts_capture_cannot_take_the_place_of_anothers_table`.

**Cost.** To read an analyst's capture that has a table's name, write its schema. A name that only several analysts'
captures have still gets `42P09`.
