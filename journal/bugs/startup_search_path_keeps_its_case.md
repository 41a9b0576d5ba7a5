# A search path that was given at connection kept its capitals

State: mended
Class: lost
Found by: a tester of the clients

**How it showed.** With JDBC's `currentSchema=Staging,public`, `DELETE FROM plans` emptied `public.plans` in place of
`staging.plans`. Likewise `SET search_path = 'a, b'` was two schemas and not one, a backslash in `options` stayed unless a
space followed it, and the place of `pg_temp` in the path was ignored.

**Cause.** The path was only split at its commas. `SET` folded its words before that, and nothing folded those of the
start-up packet.

**Fix.** The path is read as PostgreSQL reads it, and one that is no list of names gets `22023`. `SET` quotes each of its
values. A listed `pg_temp` is searched in its place, and if it is first, what is created is temporary. Only a purge's note
stores a path, and its refreshes look up no name by it.

**Test.** `names::the_search_path_is_read_as_in_postgresql`, and `test_a_search_path_given_at_connection_is_a_list_of_names`
in `with_psycopg.py`.

**Cost.** Whoever relied on `SET search_path = 'a, b'`, or on capitals without quotes at connection, has to write what
PostgreSQL wants.
