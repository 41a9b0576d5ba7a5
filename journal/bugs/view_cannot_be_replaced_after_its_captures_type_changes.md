# A view of a capture cannot be replaced by its own text once the capture's types have changed

State: mended
Class: refused
Found by: a tester (a model) of the mended questions, refreshes and types

**How it showed.** It was listed and read with the new type, and `CREATE OR REPLACE VIEW` with that type got `42P16`.

**Cause.** The types were compared with those of its creation.

**Fix.** The old view is bound, and they are compared with those that it has now.

**Test.** `listed_types::the_views_of_a_capture_are_listed_with_its_types_of_today`.

**Cost.** A replacement binds the old view too.
