# What is stored and sent

**The problem.** Everything was the structs of the day in postcard, which goes by position and says nothing of itself. One more field
orphaned all data, and a reordered enum was read as another plan. After an upgrade from cdecac3 no node served, and none said why.

| Option | Adding a field | Schema | |
|---|---|---|---|
| Postcard under a version number | one edit, and a migration every time | none | What manifests had. Nobody writes the migration. |
| Protobuf, written by hand | three edits: the message, and a conversion each way | the `.proto` files | Not built. There are over 100 record types, many recursive, and a field that a conversion forgets is silently lost. Enums that carry data become a `oneof` and a message for each variant. |
| Protobuf derived on our own types | one edit | none | Not built. Every plan node would have to hold `Option<Box<_>>`, and every enum an `i32`. |
| **MessagePack by name, through serde** | one edit | read off the source | Built. |

Protobuf would be smaller, and other languages could read it from the schema. Nothing but this program reads these records.

**The schema** could be traced at run time (`serde-reflection`). But that knows types by their bare names, of which we have several twice, and needs each
nested enum to be listed. A test that parses the source needs no list, and builds without the rest of the workspace. It sees only text, so it shows a
change and does not judge it. The data folders in `crates/whatif/tests/formats` judge.

**What names cost.** The worst case is a distributed scenario with next to no terms: Larkspur's `everything` on 20,000 calls, five local nodes,
nothing merged. Serde and the codec were 1.5% of two nodes' samples with postcard, and 4.6% by name. All nodes' CPU time for a scenario, in six alternating rounds:

| | ms |
|---|---|
| Postcard | 16.1, 15.0, 18.1, 17.2, 17.7, 22.7 |
| By name | 15.6, 16.7, 26.0, 20.5, 24.2, 23.3 |

The machine was overloaded, our own crates were built with little optimisation, and the second program had other changes too. So trust the 3 points of
the profile more than the table, which would allow a quarter. An everyday scenario sends no message, and decodes its manifest once.

**Left as they were.** Segments of terms keep postcard for their headers and dictionaries, under their own magic number: they have an entry for each block and each value.

**Unknown fields are ignored.** Format 1 relied on that to run versions side by side. It cost a ledger with three stamps, two kinds of shuffle, and
a rule that nothing enforced: new meaning had to be a new variant. Now a release that changes a record raises the format, and [migrates](migration.md).
