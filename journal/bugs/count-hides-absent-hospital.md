# A count did not say that it lacked a hospital

W61.

- **Found by.** The list of known bugs.
- **How it showed.** 3,759 rows for 6,790, with the absence only below the first screen.
- **Cause.** The heading summed the sites that had answered.
- **Fix.** It says "at 5 of 6 hospitals", under an alert that names the rest.
- **Test.** `tests/console/test_counts.py`, in a browser: `test_a_count_says_on_its_first_screen_which_hospital_it_lacks`.
