# A capture that reads a `timestamptz` out of JSON does not notice new rules for the zone that the JSON names

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The node is restarted with `--time-zones`. The capture gives hour 11 with no notice or `reason`, and its query hour 3. The control casts the
same text, which "counts as needing them all".

**Cause.** `ZoneRules::include` (crates/exact/src/zone/rules.rs) knows the casts that read a text as a `timestamptz`, but not the one inside
`json[b]_to_record[set]`. So the capture records no zones, and a statement's nodes are not compared either.

**Fix.** One function tells which calls read a moment out of a text, for the order of dates and for the zones.

**Test.** `bugs/mended/capture_of_json_to_record_misses_new_time_zone_rules.py`.

**Cost.** Such a capture of an earlier version is in doubt.
