# A measure kept those who died on a landmark of day 0

**Found by** a tester: `measure_keeps_the_dead_of_day_0`.

**How it showed.** The dead counted as untreated patients with no bleed: 0.30 against 0.22, for 0.30 in both.

**Cause.** `Design.rules` took a landmark of 0 for none.

**Fix.** Any entry design that has `landmark_days` has the rule.

**Test.** `test_an_entry_must_outlive_a_landmark_on_day_0`.
