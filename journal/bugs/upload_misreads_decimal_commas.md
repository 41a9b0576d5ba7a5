# An upload read `1.250` as one and a quarter, and `2,50` as two fields

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** `Nord;1.250;9,90` had 1.25 customers. Under the heading `Produkt;Preis, netto`, `Tee;2` cost 50.

**Cause.** Each column was typed by itself, with a decimal point, and the delimiter was the reader's best guess.

**Fix.** A column that could have either decimal mark has the one that the file's other columns show, and otherwise stays text, with a remark in its
`CREATE TABLE`. If two delimiters fit, the upload asks for a first line such as `sep=;`, which it now reads. A tester of that found codes such as
`100.200.300` loaded without their dots, so a column that the analyst makes a text is sent as it is.

**Test.** The two tests of [the other misreadings](upload_is_typed_and_loaded_by_two_readers.md).

**Cost.** None.
