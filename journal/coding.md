# Judging a site's coding, and not its effect

Supersedes "A site in other units" in [the encoding's entry](encoding.md), for every role but a covariate's. [Subtler miscodings](miscodings.md) have an entry of their own.

## The problem

Release 0.2.0 compared only covariates, and only within the cohort. A cohort of `temperature > 38` let in every
patient of a Fahrenheit site, and `died` for `dead` made a site with no events. Discord caught some of these, but not
in a network of four, where 80% of sites cannot agree without the odd one. It also cannot tell a miscoded hospital
from a different one. Faults that every site shares, such as 999 or a left join's blanks, were not looked for.

## Where the evidence comes from

| Option | Verdict |
|---|---|
| The cohort's own Profile | The fault shapes the cohort. A site whose units let nobody in never sends one, and says "no eligible patients" |
| Whole-table descriptions inside the Profile summary | The same site cannot vote, and learns the conventions a round late |
| **A standing profile, registered once** | The first request has the conventions, and a late site is checked by the Score request. It also bounds an absent site's cohort |

## The rules

Each asks for the mark of a coding, since a rule of "far from the others" refuses real hospitals.

- **Units.** The covariates' rule takes a children's hospital for other units, which costs little there. Units
  multiply the median and the spread alike, and children have an eighth of the median but a third of the spread. So the
  two ratios must agree to 1.7 times. HbA1c in per cent and mmol/mol, which also has an offset, agrees to 1.4. Fahrenheit is 43
  spreads away, and geriatric ages are 13 from children's, so the limit for a mere shift is 20.
- **Words.** Lacking a value is no evidence: one of Meridian's sites has no uninsured patients. Lacking it while having
  a value that its users lack is. Wards are local by nature, so a cohort's word is checked only if half of the sites
  have it, or the column has at most three values.
- **A reversed flag.** I expected the rate to show it. With events in 57% of patients it does not. The shared outcome
  model does, without its arm terms: the site's outcomes run against it. The rate's rule stays for rare events, which
  covariates predict too weakly.
  I first trusted any shared model. A fault run then refused its largest site: only two small ones had fitted the model,
  and noise gave it the wrong sign. Beside three sites of 150, a sound late site was refused in 5 draws of 60. A model
  must now come from three sites and have a Wald statistic beyond noise, which gives 0 of 60.
- **Swapped arms.** The same test on the treatment's model cannot tell them from an opposite policy. Where discord can
  replace a site, that is the gentler remedy, so the test applies only among three or four sites.
- **Fillers and numbered codes.** Fresh inputs showed two more silent faults. A lab filled with 0 at three of four sites
  gave 0.054 for no effect, and now counts as blank. 300 diagnosis groups written as integers gave 0.063, and are now
  refused, since the treatment and the outcome both jump between neighbouring values.

My first rule for numbered codes refused 2 of 766 sites of the catheter data. A coma score runs to 100, but those
small sites could name only 0 and 9. The stroke trial's outcome codes tripped it too. Codes must now be
consecutive, and where there are over two, the site's must be the network's shifted by one.

## Many levels

A term for each of 4,000 codes is too slow to fit, most codes cannot be named under the rule of 11, and shrinking their
terms leaves confounding in both models at once. A cross-fitted mean for each level has the same fault. The level's rate
of treatment, **with the patient's own arm in it**, does not: given the count treated, who they were is unrelated to the
level. It reads no outcome, so it needs no folds.

Three sites of 30,000, no effect, 12 draws. Each cell has the bias, and then the interval's half-width. The estimate's
standard deviation is 0.0035 at 150 and 800 codes, and 0.005 at 4,000.

| Design | 150 codes | 800 | 4,000 |
|---|---|---|---|
| The commonest 200 levels only | 0.001, 0.110 | 0.029, 0.055 | 0.059, 0.029 |
| With the rate | 0.000, 0.006 | -0.001, 0.008 | -0.001, 0.083 |
| The same, and only 49 named levels | 0.000, 0.006 | -0.002, 0.006 | -0.001, 0.082 |
| With the rate; one-armed levels get a flag, and no say in the treatment's model | 0.000, 0.006 | 0.000, 0.007 | 0.008, 0.007 |
| **With the rate; one-armed levels are kept out of the overlap bound** | 0.000, 0.006 | -0.001, 0.009 | 0.000, 0.017 |

At 4,000 codes, 9% of patients have a level with one arm only. The second row bounds their effect as if the arm were
closed to them. The fourth looked neat, but it leaves them with the outcome model alone, whose error is then of first
order. In the last the standard error is 0.009, nearly twice the truth.
