# A first patient's rare word made their row a header

Found by a model tester of the last fixes. Script: `headerless_rare_word`.

- **How it showed.** With an age of 90+, a rare ethnicity and no identifier, a restart published that patient's name and HIV status as column names.
- **Cause.** The fix for [sound-header-taken-for-a-row](sound-header-taken-for-a-row.md) counted any word above a few others, or above blanks, for a header.
- **Fix.** It counts only above one or two others, or records' numbers.
- **Test.** `test_a_first_patients_rare_word_does_not_make_a_header`
- **Cost.** None.
- **Left.** This is still a weighing of evidence, so a headerless table with no identifier and few flags can pass at a site's start.
