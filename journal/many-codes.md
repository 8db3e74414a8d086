# A covariate with many codes

Past its commonest 200 levels, a covariate reached the models only as each level's share of treated patients. A tester showed two faults in that.

## The share brought its own confounding

Suppose that some diagnoses are those of the old, and that treatment follows age alone. Among patients of one age and one share, those of a young level are the treated ones: that is how their level reached its share. So adding the covariate *caused* a bias of six standard errors, which did not shrink with size.

Mundlak's device needs each level's means of the other covariates too. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A level's mean of every other covariate | It doubles the width for each such covariate |
| A level's own intercept in place of its share, with the others as an offset | One column, but any error in the site's slopes stays in full |
| The same at Score, on top of the shared propensity | By then the shared slopes have been fitted without it, and are too flat |
| **A level's mean of one index,** which is the site's own regression of treatment within levels | Only the index's direction must be right, since the shared models fit its slope |

Matching does without it. Its score may hold nothing that a site has fitted, or one patient would move every match.

## The share said nothing of loss

Where graver diagnoses were lost sooner in one arm, the weights could not see it. A level's share of losses cannot be one more covariate: it comes after the treatment, and a patient's own event lowers it.
So it only scales the models of loss, at the site. For blanks, each level's weights in each arm then add up to its patients. For censoring, the hazard is multiplied by seen over expected, before the site's Cox model.
Doing that always would add variance for nothing, so it is blended in as the levels' spread passes chance, from a z score of 2 to one of 4.

## Results

Two hospitals of 30,000 with 1,500 codes, and no effect. Each figure is the mean of 6 draws, with the stated standard error.

| World | 0.7.0 | Now |
|---|---|---|
| Codes differ in age | -0.025; 0.0040 | -0.001; 0.0038 |
| They also sway treatment | -0.017; 0.0044 | -0.003; 0.0043 |
| The first, matched | -0.025; 0.0045 | -0.023; 0.0044 |
| Codes explain censoring | -0.031; 0.0047 | -0.003; 0.0050 |
| Codes explain blanks | -0.035; 0.0046 | -0.003; 0.0050 |
| The same, in a secondary outcome | -0.036; 0.0046 | -0.003; 0.0049 |
| Censoring by lot | -0.001; 0.0048 | -0.001; 0.0047 |
| Blanks by lot | 0.003; 0.0046 | 0.003; 0.0046 |

A tenth of the bias from loss is left, probably from levels whose few patients in an arm are all lost. Such a study makes up to three more passes over its rows. That took it from about 1.2 s of CPU to 1.4 s, on a busy machine. Other studies make none.

A further outcome whose follow-up ends apart from the main one's is not corrected in this way. If several such covariates explain loss, only the strongest is used.
