# A spreadsheet parts an exported text at a semicolon or tab, and runs the rest as a formula

State: mended
Class: security
Found by: the workbench's test that opens an export in LibreOffice Calc

**How it showed.** With the separators that Calc's dialog proposes, the text `a;=1+1` became the cells `a` and `2`, and the row's figures moved one column to the right.
The file also had no byte order mark, without which Excel reads `Zürich` in the system's code page. That was not tried in Excel.

**Cause.** The export quoted a text only as far as commas need it (`Export` in `server/workbench/parts.js`).

**Fix.** A text with a semicolon or a tab is quoted too, and the file begins with the mark. CSV has no types, so a spreadsheet still takes the text `007` for a number.

**Test.** `test_a_real_spreadsheet_shows_an_exports_texts_and_figures` in `whatif/tests/clients/workbench.py`.

**Cost.** The tests need LibreOffice. A program that reads an export must pass over the mark, as `COPY` and pandas do.
