# Beside a percentile, `string_agg` over sorted rows takes the percentile's order

State: mended
Class: wrong
Found by: a new golden script for the order of equal values

**How it showed.** Over rows sorted by `id DESC`, `string_agg` gave 1,2,3 if the query also had a percentile by `id`. PostgreSQL gives 3,2,1. It is in 0.5 too.

**Cause.** Both are windows here, and a window breaks its ties by the longest order that begins with its own, since PostgreSQL sorts once for those. For a percentile it sorts a copy.

**Fix.** A window of percentiles and modes lends its order to no other.

**Test.** The end of `golden/equal_values.slt`.

**Cost.** None. An older capture of this shape [is put in doubt](upgrade_trusts_a_string_agg_in_a_percentiles_order.md).
