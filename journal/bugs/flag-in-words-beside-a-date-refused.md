# `readmitted = 'Y' AND back_on - left <= 30` was still refused

Found by a model tester of the last fixes to the estimates. Script: `yn_flag_with_date_refused`.

- **How it showed.** With the flag blank for the 20% who were lost, every site blamed the date. The same flag as 1 and 0 was answered.
- **Cause.** [That fix](flag-beside-a-wait-refused.md) took no text column for a flag.
- **Fix.** A text column can excuse another column's blanks, though not its own.
- **Test.** `test_a_flag_in_words_beside_a_date_can_say_what_its_blanks_mean`, which failed without it.
- **Cost.** None.
