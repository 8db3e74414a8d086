# A cohort that left two patients let a formula show one of them

Found by a model tester of the last fixes to reading, after [two attempts](known-neighbour-lets-a-divisor-aim.md) on a narrower form. Script: `quotient_aimed_by_zero_flag`.

- **How it showed.** `hiv / (icu + 0.001)`, in a cohort where only the chosen patient and one known to have the flag have `icu = 0`. One study's standard error was 0.008 or 0.98, by her flag. 0.3.0 gives 0.0074 for both, since it [cut such values off](fence-cuts-small-divisors.md), which gave wrong means.
- **Our wrong guess.** We took it for a fault of divisors, and twice mended those. But eight of ten forms that we then tried leaked, and none of the eight in 0.3.0. `w + 1e4 * hiv * (1 - icu)` has no divisor, and gave 0.46 or 22.
- **Cause.** A lone extreme is brought in, and two are not. A formula can make ordinary values extreme together, and a cohort, or a rare stored flag, can leave just two patients who could have them. The noise followed the values that occurred.
- **Fix.** `combined_columns.py` takes what the cohort's columns could give together, by interval arithmetic, as far as enough patients of the whole table reach. A mix of flags that few have is tried on everyone. If that is beyond the cohort's own tail, the fence is fixed and reaches at least so far. In 23 forms, her secret now moves the standard error by at most 1.35 times.
- **What failed.** Trying every mix of flags on everyone made `outpatient * cost` 75 to 330 times as wide, since it gave inpatients' costs to outpatients. We rejected always using the whole table's range, which [was 5.5 times as wide](fence-cuts-long-stays.md) for a cheap cohort.
- **Tests.** The first three in `tests/estimation/pipeline/test_known_neighbour.py`. All ten cases failed without it.
- **Cost.** We ran 23 honest formulas in five cohorts, at four sites of 6,000, on three draws. With no cohort, or half of the table, none was wider. With a twentieth, the worst was 1.9 times as wide. Children's body mass index was 2 times. Costs that nearly cancel, in a cohort far cheaper than the table, were 9 and 15 times. A formula with flags takes up to 64 more passes over its columns.
- **Still open.** Two patients who are far out in one stored column. Noise that followed the whole table would ruin every cheap cohort, and bringing both in [cuts true rare values](fence-cuts-long-stays.md). An expected failure in the same file shows it.
