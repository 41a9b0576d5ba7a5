# A member of a varchar[] is taken for a text beside a char(n), so its trailing spaces count and rows are lost without a word

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Currency = accepted[1] finds nothing for 'EU ', and so does IN (SELECT unnest(accepted)). Control: the same value in a varchar column.

**Cause.** text_type in language/src/bind/character.rs ends in TextType::common of no choices, which is Text, for a subscript and for unnest.

**Fix.** None yet.

**Test.** `bugs/open/wrong/member_of_a_varchar_array_counts_its_spaces.py`, which is expected to fail.
