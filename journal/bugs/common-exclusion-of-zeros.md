# A common exclusion passed where it was 0 throughout

**Found by** the list of known bugs (W50).

**How it showed.** `smoker = 0` kept all the patients of a hospital that did not record smoking, if over 40% smoked elsewhere.

**Cause.** Any flag that halves the patients was taken for a sex.

**Fix.** It must also be named for one. The values cannot tell, so any other such site is asked.

**Test.** `test_a_common_exclusion_that_is_zero_throughout_is_asked_about` in `tests/cohort/vetting/test_column_meanings.py`.

**Cost.** A hospital with only elective patients, or a women's hospital whose column has a name that we do not know, needs a line.

**Left.** A `male` that was filled with zeros still passes under `male = 0`, since that is a women's hospital's table.
