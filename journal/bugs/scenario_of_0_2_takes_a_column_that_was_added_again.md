# A named scenario of 0.2.3 whose column was dropped and added again takes the new column after the upgrade

State: mended
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** The scenario doubled a column that it never meant, with no error. The same steps on 0.4 alone give one.

**Cause.** The migration bound a scenario's names to the columns that had them at the upgrade.

**Fix.** Format 1 tells only when a table last lost or converted a column. That rewrote all its files, and each file and manifest has the number of its write.
So a scenario or a view's question gets `55000` unless it is younger than one of those, or has recorded a later version.

**Test.** `whatif/tests/formats/other-columns.slt`, on a folder of 0.2.3.

**Cost.** A scenario that is older than any `DROP COLUMN` or change of type in its table needs `REFRESH SCENARIO`. One that 0.4 has migrated cannot be told from a sound one any more.
