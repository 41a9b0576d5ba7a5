# Cells, and one kernel for a whole pass

**The problem.** Two shapes had a quick path: linear sums, and rounded sums without NULLs. We wrote twelve reports of seven other businesses, and
their scans cost 13 to 90 ns a term. Each left the quick path for a reason of its own: a filter on a measure, an extreme, a sum whose rows show different
places, a `CASE` of texts for a key, a join on brackets, a quotient.

**The choice.** All of a frame's filters, look-ups and aggregates become one program over tiles of floats (`exact::Kernel`). A row that floats cannot decide, or
that would fail, goes through the old steps in exact arithmetic. It replaces the packed linear sums, the stream of rounded sums and the copying out of picked rows.

## How it was timed

The service's stages and segments were dumped, and the term executor alone replayed on them. Times are CPU ms on one virtual core of a Zen 5, for 3 or 5 million rows,
with load averages of 100 to 570. The same run varied by up to a factor of two, so versions ran in turn, three times, and the range is given. The three crates were
built at the highest level but incrementally. For the old executor the segments were encoded again by its own encoder, but with the new leading key.
Nothing here was timed on a quiet machine or at a client, and the invented reports are not in the repository.

## The kernel and the layout

The second column also has the index and the whole quotients. Of these rows, only the two marked use the index.

| Scenario | Before | After |
|---|--:|--:|
| Statements with quotients that are compared and rounded up, 106,000 terms | 53–56 | 2.4–2.7 |
| `move_half_the_customers` | 101–103 | 16–17 |
| Interest by bands of scores, grouped by a `CASE` of quotients | 102–112 | 40–43 |
| `itemised.cut_prices` | 50–52 | 26 |
| Claims with a deductible, a cap and a maximum | 44–45 | 28–32 |
| Three rounded charges of each parcel | 52–55 | 37–45 |
| Tax brackets on computed pay | 48–79 | 35–56 |
| Margins over products, stores and offers | 39–40 | 31–33 |
| `every_parameter`; `cap_every_call` | 35–36; 50–86 | 34–35; 53–77 |
| One site of 800 (index) | 10–18 | 9–10 |
| **Worse:** `lose_listed_customers` (index) | 12 | 18–19 |
| **Worse:** `reprice_every_plan` | 37–59 | 59–92 |
| **Worse:** `revenue.everything` | 9 | 23–24 |
| **Worse:** `revenue_fine.touch_every_term` | 11–21 | 42–48 |
| **Worse:** `revenue.cut_prices`, 33,000 terms | 0.2 | 0.3–0.4 |

**Long linear scans lost a factor of 2.5 or more** ([most of which came back](machine-code.md)). The old path tabulated a whole `CASE` over one combined code, and made three or four passes
over a block. The kernel unpacks six columns and makes some twenty. No pass takes over a seventh of the time. Tabulating such a `CASE` again, inside the kernel, is untried.

**The roofline is about 1 ns a term, and scans take 5 to 12.** On that core a pass over a tile cost 0.06 ns a row, a look-up 0.4 (0.6 by the gather instruction), unpacking a column 0.25,
and adding a word to its group 0.6. We had guessed half of each. Getting closer takes fewer passes: narrower integers, or fused steps.

## Cells are found, not stored

Terms are sorted by the largest dimension and then by the others, and a kernel finds cells by comparing neighbouring codes. So a cell is as long as the codes that
*this* plan reads allow, and a segment of format 1 is just one whose cells are short. Stored cells were not built: with eight shards, the parcels' would hold about nine terms each.
We expected cells to pay at any length. But finding them costs about 0.4 ns a term for each code, and spreading a value 0.2, which is what a look-up costs. So codes that change more often than every sixth
term are read by row, and small tables are looked up in registers. Numbers that decide nothing stay plain: as members of one combined dimension, their look-ups were up to 30% of a scan.

Measures are not sorted within a cell, and no bound is searched for. Rule tables are not bit masks: a row's candidates are *layers*, one pass each. With eight bands, layers took 140 to 290 ms
where tabulating the bands took 21 to 40, so a condition is tabulated whenever its columns have at most an eighth as many combinations as there are terms.

## The index

Up to two further dimensions list the strips of 32 terms that have each value. It gained less than we hoped. On `lose_listed_customers` single runs gave 22 to 31 ms without it and 18 to 28 with it, on
plans that differed. Scattered terms cost a cache miss for each column, and finding their runs costs as much again.

## Ties, and groups in no order

| Change | Scenario | Before | After |
|---|---|--:|--:|
| Ties are settled by the low 64 bits | Prorated subscriptions, 4% of terms at a tie | 78–80 | 17–19 |
| | Shifts in quarter hours, 22% at a tie, with an average of quotients | 97–144 | 33–46 |
| Groups are counted in a bitmap first, and decided keys dropped | 270,000 campaign days that span shards | 90–137 | 51–73 |
| | 600,000 baskets that span shards (the old executor: 155–168) | 219–261 | 115–195 |

Settling adds word arithmetic to every row, so a kernel starts without it, and begins again once one row in a hundred has been doubtful.

## What failed

- **Whole groups of sorted terms by a kernel** (b08885a9, out again in 043d1483). Writing every group to memory took `cap_every_call` from 98 ms to 154, in one run.
- **Tiles of 256 rows** were about a tenth slower than those of 512.
- `if` in a kernel was compiled to a choice between addresses, one row at a time. A branch for a new extreme was 28% of a scan with 70,000 groups.

## What is left to be built on

A block of a column can be read with only the header, though the checksum still covers the file. A frame's rows are a set of strips (`Frame::only`), which is what a layer's mask needs.
