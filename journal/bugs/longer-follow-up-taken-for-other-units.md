# A site that followed patients for longer was refused for other units

- **Found in** the data of `late_points_drag_curve_down`.
- **How it showed.** A site that followed everyone for about 420 days, beside three that did for 150, was left out.
- **Cause.** Its times hardly overlapped the others', which is taken for other units even at a factor under 5.
- **Fix.** Times of follow-up that differ by under a factor of 4 are never doubted, since no two units of time are so near.
- **Test.** `test_a_site_that_follows_its_patients_for_longer_is_not_taken_for_other_units`.
