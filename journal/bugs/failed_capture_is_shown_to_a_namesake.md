# A dropped user's failed captures are listed for a later user of her name

State: mended
Class: security
Found by: a tester (a model) that read the code

**How it showed.** `whatif.captures` gave her their names and reasons.

**Cause.** A write's note had only its maker's name.

**Fix.** It has her id too.

**Test.** `rights::a_failed_capture_is_not_listed_for_a_later_user_of_its_makers_name`.

**Cost.** None.
