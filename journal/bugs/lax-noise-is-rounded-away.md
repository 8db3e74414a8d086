# At a `mu` of 30, the sparse stage's counts had no noise

**Found by** the review of sealed sums: K25.

**Cause.** Each seed's tenth of the noise is rounded to whole patients by itself, and its deviation was a tenth of a patient.

**Fix.** No noise that is to be rounded has a deviation under half a step, in a sealed total or at a site that protects its own sums.

**Cost.** Above a `mu` of about 6, those sealed counts have noise of nearly two patients, which is more than their total states.

**Test.** `test_the_sparse_stages_counts_have_their_noise_under_a_lax_policy`.
