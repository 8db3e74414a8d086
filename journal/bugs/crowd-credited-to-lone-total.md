# The budget credits other hospitals to a total that has none of them

K29, which is still open.

**Found by** a tester, as `crowd_credited_to_lone_total`. Nine analysts took turns at an outcome that two of a hospital's patients could have. They were held after 26 to 28 studies, where 0.5.0 held them after 8 to 11.
The hospital's total was opened apart, because it had a higher `min_cell`, or the others did not seal, or it was discordant.

**The cause** is [our fix for R8](../budget-and-the-crowd.md). It takes the crowd from everybody who planned the study, but a site is never told its batch.

**What to do.** Give the credit only once the site knows its batch, and only for that batch's members. No fix has been tried. Failing one, the allowance must be undone before the release, since no upgrade may let more leave a hospital.
The tester also saw cohorts with and without one patient held after 51 studies, against 45. That was not traced.

**Tests:** the expected failure `test_a_site_whose_minimum_keeps_its_total_apart_has_no_crowd`.
