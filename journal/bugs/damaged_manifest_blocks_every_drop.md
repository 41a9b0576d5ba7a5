# On a lone node, one damaged manifest stops every `DROP` and every listing

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** All got `WI002` for ever.

**Cause.** A manifest without an intact copy counted as out of reach, though no other node could bring one.

**Fix.** On a lone node it is unreadable (`XX001`): listings leave it out, `whatif.unreadable` has it, and an
administrator can drop it. Nothing is collected until then, since nobody knows what it lists.

**Test.** `a_table_whose_only_manifest_is_damaged_can_be_dropped_and_stops_nothing_else` in
`whatif/tests/it/operations.rs`.

**Cost.** None.
