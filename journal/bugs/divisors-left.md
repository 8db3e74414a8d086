# A cohort that left two patients let a formula show one of them

Found by a model tester of the last fixes to reading, after [two attempts](known-neighbour-lets-a-divisor-aim.md) on a narrower form. Script: `quotient_aimed_by_zero_flag`.

- **How it showed.** `hiv / (icu + 0.001)`, in a cohort where only the chosen patient and one known to have the flag have `icu = 0`. One study's standard error was 0.008 or 0.98, by her flag. 0.3.0 gives 0.0074 for both, since it [cut such values off](fence-cuts-small-divisors.md), which gave wrong means.
- **Our wrong guess.** We took it for a fault of divisors, and twice mended those. But eight of ten forms that we then tried leaked, and none of the eight in 0.3.0. `w + 1e4 * hiv * (1 - icu)` has no divisor, and gave 0.46 or 22.
- **Cause.** A lone extreme is brought in, and two are not. A formula can make ordinary values extreme together, and a cohort, or a rare stored flag, can leave just two patients who could have them. The noise followed the values that occurred.
- **Fix.** No formula of several columns is measured in a cohort any more. Its range is the whole table's, narrowed by interval arithmetic on the cohort's single columns (`combined_columns.py`). A sum of products gets that fixed fence too, if both ranges pass the cohort's own tail. A product that only a few of the table's patients have is bounded by its factors.
- **What failed.** Our first version kept the cohort's measured range, and added a floor: the formula's reach over the table, with any rare mix of flags tried on everyone. Within 35 minutes its tester had [got round it in five ways](formula-floor-got-round.md), found [two](cohort-end-shows-one-value.md) [new leaks](only-patient-with-a-flag.md), [intervals up to 4,700 times too wide](flags-widen-a-formula.md) and [a slow study](long-sum-in-a-cohort-slow.md). A floor under a figure that one patient decides is only as good as the floor. Always using the whole table's range [was 5.5 times as wide](fence-cuts-long-stays.md) for a cheap cohort.
- **Tests.** The first three in `tests/disclosure/test_known_neighbour.py`. Their first ten cases failed without any fix.
- **Cost.** We ran 30 honest formulas in five cohorts, at four sites of 6,000, on three draws. With no cohort, only a product that about six patients a site have was wider, 2.4 times. With a twentieth of the table, the worst was 4.4 times as wide, and half were no wider. Children's body mass index was 2.6 times. Costs that nearly cancel, in a cohort far cheaper than the table, were 11 and 17 times. A formula of several columns takes another pass, and one more for each product.
- **Still open,** each with an expected failure in that file. Two patients who are far out in one stored column, or whom stored columns single out in the whole table. Noise that followed what any column could give would ruin every cheap cohort and every quotient, and bringing both in [cuts true rare values](fence-cuts-long-stays.md).
