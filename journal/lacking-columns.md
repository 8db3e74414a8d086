# Sites that lack a covariate

## The problem

A site without a column was adjusted for the rest, with a warning. With creatinine missing at 2 of 8 sites, a null
effect was published as 0.015 (0.011 to 0.019). At 7 of 8, the one right site was replaced as discordant. Refusing such
sites is no answer: most real hospitals lack some lab that confounds nothing, and the warning stood on every study of a
realistic week.

## Measuring what the column does

| Option | Verdict |
|---|---|
| Refit each donor without the column | Exact, but a fit for each pattern of gaps, at every donor. Not built |
| Read it from the Fit round's pooled curvature | Free, and a site could then refuse by itself. But only some sites send curvature, the round may go unanswered, and the one donor may be the site that the pooling distrusts. Not built |
| Project the predictors on the map, less the terms that use the column | A harmless lab with a tiny weight in one direction would lose that whole direction. Not built |
| **Swap the column between patients and predict again** | Works for any model, needs no fit, and every contributing site sends it with its Score summary |

Swapping alone measures a column as if nothing predicted it, which overstates one with a close proxy. So for the gaps
that are known from Profile, what the other covariates predict is regressed out. A site that answers only Score has a
gap that nobody was asked about. For it, every site also sends the plain swap of each single column, and what several
columns do together is bounded by Cauchy-Schwarz. That costs 8,192 predictions in a study with no gaps.

Eight sites of 8,000 rows, ten draws each. "Actual" is the lacking site's own error, with a standard error of 0.003.

| Lacking | Sites | Measured | Actual | Set aside | Width / complete data |
|---|---|---|---|---|---|
| A confounder and its proxy | 2 | 0.0855 | 0.0869 | 2 | 1.16 |
| The same | 7 | 0.0862 | 0.0860 | 7 | 2.83 |
| The confounder, but not its proxy | 4 | 0.0255 | 0.0333 | 4 | 1.41 |
| A weak confounder | 4 | 0.0057 | 0.0002 | 0 | 1.33 |
| Noise | 4 | 0.0000 | 0.0012 | 0 | 1.00 |
| A proxy that does nothing itself | 4 | 0.0000 | 0.0009 | 0 | 1.00 |
| A cause of the outcome alone | 4; 7 | 0.0000 | 0.0011 | 0 | 1.05; 1.17 |
| A cause of the treatment alone | 4 | -0.0005 | -0.0059 | 0 | 1.04 |

The last rows cannot be free: the donors cannot be sure that the other coefficient is zero.

**A wrong guess:** I took every site with the column for a good donor. A site that lacks creatinine finds that urea
confounds, and a third site that lacked only urea was set aside. Donors now count by precision, with their own gaps'
bias as part of their error.

## Correct, widen or set aside

The bias does not transport for sure. If a hospital never measures the lab, its doctors did not use it, and there is no
bias. If the column is only misnamed, there is all of it. So a correction alone can be as wrong as none.

- **Correct, and allow as much again,** holds both. At 7 of 8 that is 13 times the clean width, by calculation.
- **Replace the sites by what the donors imply** keeps "8 of 8", but one hospital would then speak for seven in silence.
- **Set aside** assumes nothing, and costs √8 times the width at worst.

The combiner takes whichever of the first and last gives the narrower headline, with a quarter's preference for keeping a
site. That choice reads only the measured bias and the variances. At
60M rows any trace of bias is many standard errors, so nobody is set aside while the allowance is under 0.3 points of risk.

A site that is set aside counts against the coverage rule, as any refusal does. So under the default rule, 2 of 8 equal
sites fail the study, with the column named. We chose that over publishing for 75% of patients under a rule of 80%.

A column that is blank in every site's table fails the study. One that has a few values somewhere does not, or a rare lab
would fail narrow cohorts.

**A second wrong guess** showed only at 60M rows. In the synthetic networks one hospital never measures lactate, so nothing
confounds there. Correcting it moved the headline of `layers` by 17 standard errors and widened it 13 times, all under that
margin of 0.3 points. But such a site's own estimate tells which case holds: it is where the other sites predict, and 60 of
its standard errors from where the bias would put it. I first excused a site where that was plain, at four standard errors. That left a site of 4,800 rows
corrected by 2.3 of its own. So the correction is weighed by the chance that the site has the bias, with no threshold. This
reads the effect, but only to choose within the range that the other sites measured. `layers` is then 2.0 times the oracle's width.

## The reason's words, and the width of a harmless gap

The reason for setting a site aside once gave the allowance as the bias: "about 2.8", for a risk difference. The allowance includes a loose bound on what
covariates do together, so the sentence gives no size, only the comparison that decided it.

With every allowance in place, a harmless lab missing at 4 of 8 sites made the interval 0.71 to 1.20 times as wide in 16 networks, with a median of 1.00.
The scatter is chance in the misfit's allowance, which strikes the whole network's study as often.
