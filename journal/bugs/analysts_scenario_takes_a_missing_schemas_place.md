# An analyst's scenario decided what an administrator's statement read

State: mended
Class: security
Found by: a second reader

**How it showed.** With `search_path = reports, public` and no schema `reports`, an administrator's `CREATE TABLE … AS SELECT * FROM revenue` stored
the numbers of an analyst's choice, once that analyst had made a scenario called `reports`.

**Cause.** A scenario in the path was applied whoever had made it.

**Fix.** It must be the user's own or an administrator's. With any other, a bare name of a capture gets `42P09`: to pass it over could
be as wrong as to apply it.

**Test.** `access::an_analysts_scenario_cannot_take_the_place_of_a_missing_schema_in_anothers_path`.

**Cost.** Another analyst's scenario has to be chosen by `SET scenario`, or written as the schema. An analyst can make such a statement fail
until the scenario is dropped or the path mended.
