# A span of dates beside another column had a very wide interval

**Found by** the fixer of [the lone span](fence-follows-the-calendar.md), and kept as an expected failure. No release has it.

**How it showed.** `LEAST(died_on, left) - admitted + sprain` had a half-width of 4.3, against 0.50 for the span alone. With one choice inside another it was 16.

**Cause.** Only a span that stood alone was measured, since beside another term one that is zero for all but one patient would pass for an outcome that many have.

**Fix.** Each span is asked by itself whether enough patients differ in it. If so it is measured, wherever it stands, and if not it takes its dates' ranges. The two half-widths are now 0.55 and 0.53.

**Test.** Two more cases of `test_the_noise_on_a_stay_does_not_follow_the_years_of_admissions`. `test_a_span_that_one_patient_has_does_not_show_in_the_noise` is the guard.
