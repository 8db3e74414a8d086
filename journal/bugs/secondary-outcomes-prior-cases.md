# A secondary outcome's own prior cases confound it

Open, as W140. **Found by** a developer, as the mirror of `negative_control_confounds_the_main_outcome`. It has no outside script.

**How it shows.** Half of the patients had the secondary outcome before, and other codes swayed their treatment. For a true 0, four draws of the noise gave these differences in risk.

| Study | Estimates |
|---|---|
| 8 hospitals of 1,000 | 0.066 to 0.080 |
| Matching, at 2 of 8,000 | 0.058 to 0.068 |
| A grace period, at 2 of 8,000 | 0.058 to 0.073 |

None of the twelve intervals held 0.

**Cause.** The score is fitted on both halves, and suits neither. [A site refits it](../outcomes-apart.md#a-further-outcomes-own-prior-cases) on those at risk, but a small one cannot tell the misfit from chance. Matching, strata and grace periods do not refit it.

**Not fixed.** A shared model for each outcome would cost too many bytes, and too much privacy.

**Test.** `test_a_secondary_outcomes_prior_cases_confound_it_in_no_design`, which is expected to fail.
