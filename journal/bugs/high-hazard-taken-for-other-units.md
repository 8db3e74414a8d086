# A far higher hazard was taken for other units of time

**Found by** the list of known bugs (R20, one of its three forms).

**How it showed.** A site whose events came after 15 days, beside others' 600, was asked about its units.

**Cause.** Short times were explained only by fewer events, and not by fewer censored patients.

**Fix.** Either share may explain them, since other units change neither. The second counts only if the shares are over 0.25 apart, because noise rules the ratio of two small ones.

**Test.** `test_a_site_with_a_far_higher_hazard_is_not_asked_about_its_units` and `test_weeks_among_days_are_asked_about_whatever_the_hazard` in `tests/cohort/vetting/test_column_meanings.py`.

**Cost.** A site that has both other units and so different a share of events can pass.
