# The bits of a sealed sum

At 40 OMOP sites a study sent 214 MB, and at 1,000 flat sites 90 MB, so [both limits were bytes](where-the-time-goes.md). Masked words do not compress, and a summary's size may not follow the data.
Bulky sums went in 32 bits each. We printed every part's opened totals, and their mean length was 3 to 13 bits, though the longest had up to 26.

## What was done

Each entry of a narrow part now has its own width, from a bound that the request gives (`Part.within`), and the words lie end to end (`exact/packing.py`). Masks and shares are still 32 bits, so the sealing did not change.

These are kB from one site, at 8 OMOP sites with a cohort of 90,000 and 80 outcomes, in one run each. The sizes do not depend on the noise.

| Round | Before | After | The bound |
|---|--:|--:|---|
| Count | 1,049 | 623 | The cohort's rows |
| Tally | 454 | 244 | The same for the counts, and a column's patients for the gradients |
| A step of three models | 224 | 93 | A column's patients. Most columns are rare |
| Score's narrow sums | 155 | 107 | A flag's patients, for the balance of histories |
| The five sparse steps, with the count and the tally | 2,400 | 1,240 | |
| Score at 1,000 flat sites, in all | 41.4 | 37.4 | Each feature's peak, for the profiles' products |

**Requests were nearly as large as answers.** In gzip, that study's came to 1,600 kB a site, since every round lists the same flags and their shares. A carried request now leaves out the arrays that the last one had (`wire/abridged.py`).
By the same count that leaves 500 kB. A site that lacks an array fetches the whole request, so neither end keeps any state that must be right.

### Three things that narrow words need

- **A unit that follows a patient, and not the noise.** We first meant to keep four bits below each column's noise. But a common column's noise is dozens of patients, so she would move a rounded sum by several times her own value, which the budget does not charge. The unit is an eighth of a patient.
- **Dither.** With a rare arm, a control's residual is 0.02. Many small sites would each round theirs to zero, and the gradient would keep only the treated. Each site adds an offset that its name and the round fix. One that followed its data would let one patient move every entry.
- **A way to be wrong.** A site that missed the tally may have a code far more often than the others. So the sparse sums may wrap, and the stage's own vetting finds a faulty site, as it did before. If more rows answer than there is room for, the round is asked again.

On 34 draws of the noise, faint codes left 0.437 of their confounding before and 0.438 after, each ± 0.002.

**A fault on the way.** We cut each share to its entry's width. The totals were right, but the unused bits of their sum depended on which coordinators had answered, and so did the estimate's digest. Shares now keep all 32 bits.

## What was not done

| Option | Why not |
|---|---|
| Several entries in one masked word of 64 bits, or the whole vector as one integer | The first gains nothing from 22 to 32 bits. In the second, a carry crosses from a closed part into an open one |
| Narrower curvature | Its totals need 10 bits on average, but any pair of terms may be collinear at one hospital, and then needs 24. A safe bound is 28 to 30 |
| Curvature from a few sites | Not built. A rule that only the small sites have would get a gradient and no curvature, and [those sites are in the panel for just that](fitting-panel.md). Each group's curvature also vets its gradient |
| Keeping the curvature between fits | The terms on offer are new in each fit, and are about 70% of its entries |
| No curvature of the offers, in models that do not choose them | It would save about a tenth of an OMOP study, but each new term would get one Newton step fewer in the models of hazards |
| No gradient in the late sparse steps | They have six times the noise, so add little. But they are how a site that missed the early steps is heard |
| Capping each site's count of a cell | It would save 5 bits of 22, and the shares that set the tally's noise would be wrong for any code that few sites use |
| Score's dependent sums | Products of one number's bends are under a fifth of the Gram matrix |

## What stands in the way

**The flat goals are missed.** A study of 1,000 sites still sent 88 MB on separate machines, for the 37 that 1,200 studies an hour allow on one link, and kept 40 for a goal of 25.
Score's 6,000 products take 27 bits each, of which 3 are room for a late site and 6 lie below the noise. With 1,000 sites rounding, those 6 cannot go without more noise, so [only fewer features](score-bytes.md) would reach the goal.
Learn is curvature and histograms from 36 sites.
