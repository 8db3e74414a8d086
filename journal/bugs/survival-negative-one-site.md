# Negative follow-up times were refused for the wrong cause

Script: `survival_negative_one_site`, from the list of known bugs.

- **How it showed.** The site "has only one arm, or too few patients with a recorded outcome".
- **Cause.** A negative time counts as missing, and units are compared by size alone.
- **Fix.** A site with more negative times than positive ones says so, and names the column.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** None.
