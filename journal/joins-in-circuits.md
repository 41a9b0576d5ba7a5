# What a circuit keeps of a join, and what a changed partner marks

## The problem

For each slow scenario, the rows that its change needs were set against those that the circuit ran.

| Scenario | Needs | Ran | What was missing |
|---|---|---|---|
| `all_rates_rise` | 10,000 products | 110,000 beginnings of numbers, joined again by their texts | A link ends where a series fans out. |
| `dearer_diesel` | 25,000 bids | 41,000 rows, indexed by two texts | The larger side was on the right, so no row had one partner. |
| `plan_changes_take_effect_later` | 8,000 months | 119,000 changes among 1.7 million rows that only a semi join reads | A test of existence needs the distinct keys. |
| `call_the_vet_sooner` | the samples between two thresholds | all above either | Old and new tests were not compared. |

## The rules, and what each gains alone

`replay` at five million rows. One binary with a switch for each rule, off and on in turn, three times. The rest of the machine was overloaded, and single runs vary by up to twice. In ms:

| Rule | Scenario | Off | On |
|---|---|--:|--:|
| Rows that a series makes become a node, which can be linked; a large side's pairs are kept | `all_rates_rise` | 67, 57, 66 | 0.9, 1.1, 0.9 |
| A filter that is not altered is not run again, now also for a node of rows | `all_rates_rise` | 1.8, 1.5, 1.7 | 1.0, 1.0, 1.1 |
| | `dearer_diesel` | 3.8, 4.0, 4.1 | 3.4, 3.5, 3.6 |
| A test of existence reads distinct keys | `plan_changes_take_effect_later` | 98, 95, 110 (129 MiB) | 56, 48, 50 (77 MiB) |
| The sides change places if the left is small and unique | `dearer_diesel` | 2.6, 3.9, 3.9 (52 MiB) | 2.1, 2.2, 2.3 (39 MiB) |
| | `plan_changes_take_effect_later` | 37, 38, 64 | 35, 34, 49 |
| An edited bound marks what lies between its two values | `long_begins_sooner` | 8.1, 2.6, 6.7 | 1.1, 1.4, 1.3 |
| | `a_stronger_chute` | 2.1, 1.8, 2.0 | 1.5, 2.4, 1.8 |
| | `call_the_vet_sooner` | 3.2, 5.3, 3.2 | 5.0, 2.9, 4.9 |
| Groups are not given up while most of their source is unmarked | `plan_changes_take_effect_later` | 83, 51, 35 | 60, 47, 50 |
| A node with one row for each of its source's borrows that one's columns | `larger_advances_for_jerseys` | 8.0, 7.7, 8.3 (60 MiB) | 8.0, 7.8, 8.0 (56 MiB) |
| | `tokens_boom_from_spring` | 22, 21, 21 (55 MiB) | 20, 20, 21 (52 MiB) |

So the edited bound is **not shown to gain** under a first match: the kept winners already spare most rows, and the sieve costs what the rest would. Nor are the last two rules, but for a little memory.
A changed parameter in a filter now marks a range too, which an index can serve. That was not timed.

Two more were not timed by themselves:

- A link stays when the right side gets new rows, unless some source row has their keys. For that it keeps the keys that found no partner. Otherwise every new customer of a refresh would cost each scenario its links.
- `LIKE` with a pattern in each row compiled every one. A text and a last `%` now need no pattern. With the other changes, the hauliers' circuit is built in 0.15 s for 1.3 to 1.9, and their scan takes as little.

## Wrong guesses

- **That a side check is cheap.** Three of the hauliers' five windows only count, in order to raise `LIKE`'s errors. They were left: a check cannot be told from a user's `HAVING sum(x) < 0` once its mark is gone.
- **That kept pairs suit every join that fans out.** A tier's pairs change with the prices' bounds and the quantities, and the kernel takes a few tiers side by side. Only a large right side has its pairs kept.

## Left

A link is still lost for all marked rows once one key is edited. They are then joined by value: 10 of `plan_changes_take_effect_later`'s 45 ms. An overlay of the few changed partners would keep it.
