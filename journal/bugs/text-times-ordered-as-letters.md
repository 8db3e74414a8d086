# Times of day held as text were compared letter by letter

Found by a model tester of the clients and connectors. Script: `text_times_ordered_as_letters`.

- **How it showed.** With `1945` or `7:45 p.m.` at one site, a study of night arrivals gave 0.189 and 0.134 for 0.2.
- **Cause.** Dates had a check for this, and times had none.
- **Fix.** A text column is ordered against HH:MM only if all its values are so written.
- **Test.** Two cases of `test_text_whose_numbers_do_not_sort_as_its_letters_is_not_ordered`
- **Cost.** None.
