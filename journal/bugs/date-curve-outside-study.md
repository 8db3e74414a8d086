# A curve along a date had its points outside the study

Found by a model tester of the clients and connectors, with `date_curve_outside_study`.

**How it showed.** For days 18,331 to 18,380, the curve had two points: 18,300 and 18,400.

**Cause.** Points were rounded to three digits.

**Fix.** They get as many more digits as keep each within a tenth of their spacing. It costs nothing.

**Test.** `test_a_curve_over_a_few_weeks_has_its_points_within_them`, in `tests/combining/profiles/test_modifier_levels.py`.
