# What a library may be given

**The problem.** The readers of Parquet and Avro do as a file says, in steps without a checkpoint. A [deep schema](bugs/deeply_nested_parquet_aborts_the_node.md) or [a record that holds itself](bugs/recursive_avro_manifest_aborts_the_node.md) overflows
the stack, which no thread survives. [A batch of lists](bugs/parquet_lists_take_a_node_far_past_its_memory.md) takes gigabytes. So each is measured before the library sees it.

## Parquet's schema

| Option | Why, or why not |
|---|---|
| Decode on a stack that is large enough | A level takes 8 bytes of the file, so the stack would be a multiple of the footer. Dropping the tree recurses too. |
| Check the decoded schema | The overflow is in the decoding. |
| **Walk the footer's flat list first** | Chosen (`lake/src/parquet_file/schema.rs`). |

Two parsers of one footer can be made to disagree. The library reads a known field by its number, whatever kind it claims, so a count of children could pass for a text with us. The walk therefore holds each known field to its kind.
Reading the library showed a second cost: each leaf has a copy of all the names above it, so one long name over many leaves multiplies. That is bounded in the same walk.

Delta's kernel reads a checkpoint's footer itself, so each checkpoint is first opened as any Parquet file is, for one more request. JSON was thought to need nothing, [wrongly](bugs/deep_json_in_a_delta_commit_aborts_the_node.md): `serde_json` stops at 128 levels, and the rest is read without recursion.

## Avro

The first plan was to refuse a schema that names itself. But a chain of 50,000 named types is as deep, sixty types that each hold the last one twice make 2^60 values of no bytes, and an array may claim 500 million NULLs.
One pass over the values bounds all of those, by depth and by count (`iceberg/avro_bounds.rs`). It uses the library's own parse of the schema, so the two cannot disagree. Each block is unpacked twice, so that no more than one is held.

## A batch's size

| Option | Why, or why not |
|---|---|
| The footer's count of values | Free, and mends both scripts. But it is a mean: 16,000 long lists among a million empty ones are still one batch. |
| Always a few rows for nested columns | Each batch has a cost for each leaf, so ordinary files would be slow. |
| The longest row | One outlier would make all batches tiny. |
| **The largest batch of each size, from the repetition levels** | Chosen (`parquet_file/batches.rs`). Sizes are powers of two, so fifteen counters do. |

A text counts as the longest in its dictionary. A batch is never larger than before, and is smaller only if it would decode to over 16 MiB.
The pages of lists, and the dictionaries of texts, are unpacked twice. Other columns' pages are not looked at.
