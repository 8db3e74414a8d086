# Noise on what is told twice

## The problem

A site that seals sends two things about the same patients: its part of the total, and an open part for its own effect. At a site of 300 rows a patient's membership cost 1.65, where 0.4.0 had 1.35. And her outcome cost a site of 60,000 rows 0.44 of what it cost the small one, for 0.30.

## The options

| Option | Membership | Verdict |
|---|--:|---|
| 9.5% more noise on everything | 1.40 | Not built. It widens every small study by 1%, and leaves the second figure alone |
| More noise on the denominators | -0.02 to -0.08 each | Not built. Small sites would lose their own effects |
| 2.5 times the noise on a site's own mix of patients and Gram matrix | 1.39 | Built. A profile's slope at a site of 400 scattered too much, and two tests failed |
| **As below** | 1.39 | Chosen |

| Change | Membership | A large site's outcome |
|---|--:|--:|
| The open part no longer counts the rows, which the site states anyway | -0.056 | |
| The traits' two counts of patients share half of their noise, and have no more of it | -0.027 | |
| 2.5 times the noise on the site's mix | -0.093 | |
| Twice the noise on its Gram matrix | -0.083 | |
| The noise on its slopes grows with its size | | -0.073 |
| The noise on a count of events grows to a fifteenth of the smaller arm's sampling error | | -0.064 |

The share is now 0.31. No sum of an effect has more noise.

## What it costs

Profiles at one site are a little noisier. With the third option, which has more noise than the chosen one, their mean widths over 40 networks were 5.26, 2.74, 1.67, 0.68 and 0.29 at sites of 100 to 20,000 rows. They had been 5.15, 2.79, 1.72, 0.71 and 0.29.

The stated rows are in neither figure, before or after. They tell 0.04, once for each cohort.

## Two tests that rest on their draw

At first the noise on events followed each arm's own size, which redrew the noise of more studies. That showed two weak tests.

- `test_sites_that_record_a_confounder_for_an_eighth_of_their_patients_lack_it_too[2]` has rows whose interval ends at the truth with no noise at all. It covered in 6 of 14 draws.
- `test_no_draw_of_the_noise_widens_a_curve_at_small_unlike_sites` had one draw in 80 over its limit, at 0.68 for a usual 0.12. No site was set apart, and there was no allowance, so the fit of the curve itself can take noise for a shape.
