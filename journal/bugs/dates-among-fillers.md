# A mostly blank date column was read as text

Found by a model tester of the clients and connectors. Script: `dates_with_null_word`.

- **How it showed.** One site's dump wrote a blank date as `\N`. `prior_mi_on IS NOT NULL` then held for everyone there: -0.054 (-0.061 to -0.047) for -0.1, with no warning.
- **Cause.** Dates mixed with text were set aside only where the dates outnumbered the words.
- **Fix.** They also are where there are over 20 different dates and at most 20 other values, or several dates and one other value. `\N` is now blank by default, which also mends flags and numbers.
- **Test.** `test_a_few_dates_among_many_fillers_are_not_read_as_text`, `test_the_null_of_a_database_dump_is_a_blank`
- **Cost.** None.
- **Not chosen.** Setting a column aside for any date beside a few words. Titres such as 1:40 look like times, so `test_titres_that_look_like_times_stay_text` guards that.
