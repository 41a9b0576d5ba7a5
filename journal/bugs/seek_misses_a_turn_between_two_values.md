# `SEEK` can miss a turn between two values that it tried, and still gives a verdict

State: mended
Class: wrong
Found by: a reading of the documents of 0.4 (by a model), which admitted it. Who first saw it was not recorded

**How it showed.** A bonus is paid only at prices of 510 to 515. From 0 to 1,000, the verdict is `unreachable`. The manual admits it (E18).

**Cause.** `capture/src/explore/seek.rs` judges the whole range by 33 values.

**Fix.** If the 33 values do not reach the target, the others are tried, in ever finer steps. `unreachable` now means that all were. Where that would take over a minute or 1,048,576 tries, or a value has no result, the verdict is the new `not_found`. A range of up to 4,096 values is also tried whole before `nearest`. No proof of monotony was built.

**Test.** `golden/seek_tries_every_value.slt`.

**Cost.** A target that is out of reach takes up to a minute, or 3 s where the range is given up. Whether it is depends on the pace of the tries, so a busy cluster may say `not_found` where an idle one says `unreachable`.
