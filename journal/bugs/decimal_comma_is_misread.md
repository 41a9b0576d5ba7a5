# A decimal comma passed for the delimiter, and floats had none

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `Tarif;Preis` over `a;1,5`, loaded without `DELIMITER`, gave `a;1` and 5. Under `DECIMAL_SEPARATOR`, a float column refused `1,5` and took `1.500` for 1.5.

**Cause.** A header could have too few fields, as in PostgreSQL. The separator was applied only to exact numbers.

**Fix.** A short header is refused if another delimiter gives it enough fields. Floats take the separator. Without a header, `a;1,5` is still two sound fields.

**Test.** `load_text::a_decimal_comma_is_no_delimiter_and_floats_have_it_too`.
