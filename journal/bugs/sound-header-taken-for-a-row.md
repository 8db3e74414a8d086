# A sound header was taken for a patient's row

Found by a model tester of the fixes on the hospital's side. Script: `sound_header_taken_for_a_row`.

- **How it showed.** `patient_id, age, sex, treated, died, smoker`, whose last three are also their answers, stopped its site. 0.3.0 reads it.
- **Cause.** The fix for [headerless-after-a-restart](headerless-after-a-restart.md) weighed those three against `age` alone.
- **Fix.** A name above a few other words, or above records' numbers, also speaks for a header.
- **Test.** `test_three_names_that_are_also_answers_do_not_outweigh_a_true_header`
- **Cost.** A table of only one number and three such columns still needs an entry under `[columns]`.
- **A lead of the same tester** was right too: `rx_11289`, above cells that hold that name or nothing, was taken for a record's number. It is a new case of `test_names_may_be_codes_dates_or_their_own_values`.
