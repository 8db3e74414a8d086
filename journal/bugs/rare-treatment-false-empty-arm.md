# A rare treatment is now and then said to have an empty arm: traced, and not mended

**Found by** a model tester of privacy, in `rare_treatment_false_empty_arm`.

**How it shows.** With 5% treated by a smooth chance at four sites, 3 of 16 draws warn that one arm has nobody like some patients. Their widths are 0.21 to 0.25, and most others' are 0.13 to 0.18.

**Cause.** The stretches held 5 treated beside 28, 4 beside 33, and twice 2 beside 17 or 18. With a rare treatment so few span hundreds of rows, so the bound on them shows.
In 400 simulated sites with a logit's slope of 1 and a base of -3.4, a stretch was closed at 17% of sites of 300 rows, 7% of 1,200 and 1% of 5,000.

**Why it stays.** One patient [may change the finding's chance by a sixth at most](empty-arm-reads-one-patient.md). So if a stretch with nobody beside 28 is always found, one with 5 must be found a sixth of the time.
Finding fewer of these means missing true rules, and at such sites few are found already: a bar on 30% of 1,200 patients, in a fifth of them. A missed rule costs coverage, and a false one only width.

We looked at whether the fitted propensity could tell them apart. It expected 5 to 7.5 treated in the false stretches, but a smooth model expects some in a true one too.

**Test.** `test_open_biases.py::test_a_rare_treatment_with_a_smooth_chance_has_no_empty_arm`.
