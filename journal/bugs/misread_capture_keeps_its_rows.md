# A capture whose query is now refused kept the wrong rows that an earlier version gave it

State: mended
Class: wrong
Found by: a reader of the documents

**How it showed.** Version 0.2 captured `… GROUP BY GROUPING SETS (code::text, code)` with both keys in both sets. After the upgrade the query got `0A000`, but the capture gave its old rows, with no notice. So did one with `code = N'a '`.

**Cause.** A capture is doubted if its query is now bound to another plan. A query that is refused gives no plan, and was taken to be right (`Review::of`). `N'a '` was [respelled](stored_text_of_0_2_is_refused.md), and so gave the old plan.

**Fix.** The refusals that stand for a wrong answer are listed in `bind/misreading.rs`: four about keys of grouping sets, two about `character`, and an expression after `ESCAPE`. A capture that meets one gets `WI001`, with the refusal and its hint. Any other refusal leaves it trusted. A capture's `N'a '` is not respelled, [unless it is only shown](older_records_keep_their_mistakes.md).

**Test.** `captures_whose_query_0_2_misread_are_refused`, over a folder that 0.2 wrote. Each of its seven refused captures has other rows than PostgreSQL gives.

**Cost.** Such a capture is refused even if its rows happen to be right. It has to be made again from its tables.
