# A second far patient at a site sets the width

**Found by** a model tester of the fixes to estimates, with `second_far_patient_sets_the_noise`.

**How it shows.** Among 20,000 patients with costs near 1,000, one cost of 2,000,000 gives a half-width of 9 for `GREATEST(cost, 0)`. A second at that site gives 1,400. The interval covers.
The bare column gives 9 and 730. The tester found that `GREATEST(cost, 0)` gave 9 for both in 0.3.0.

**Cause.** Only a lone extreme is brought in. Since [the fix for long stays](fence-cuts-long-stays.md), a formula's reach follows its columns, and so shares their rule.

**Tried, and not kept.** Bringing in a surprising pair as well. In 20 draws of eight sites of 2,500, where the drug prevents a true cost that about two patients a site have, the mean estimate went from -2.16 to -1.16 for -2.4.
The intervals that cover fell from 16 to 10. So even the rule for a lone patient costs coverage there.

**No fix is possible.** A site cannot tell two wrong costs from two rare true ones, and the width is not the noise's. In the test's network the standard error is 13.5,
13.0 with no noise, and 9.5 for a plain difference of means. The narrow interval of 0.3.0 came from cutting rare far outcomes out of the mean, which was that bug.

**Test.** `test_a_second_far_patient_does_not_set_the_width` in `tests/whole_studies/test_open_biases.py`, expected to fail.
