# A JSON file of one line was taken for a header

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `[{"fee":1,"rate":2},{"fee":3,"rate":4}]` under `HEADER` gave `COPY 0`.

**Cause.** A header need not name the columns, and nothing followed this one.

**Fix.** A header that is a JSON array or object gets `22P04`. Any other lone line that names no column gets a notice, and no error, since it may be an empty export in another language.

**Test.** `load_text::a_document_of_one_line_does_not_pass_for_a_header`.
