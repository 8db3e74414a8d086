# Each site's share of each figure

**The problem.** Every rule about odd sites weighed them by rows. Four scripts had a small hospital with most of the treated, most of a subgroup, or the only records of an outcome, and each figure missed.

**The choice.** `combining/totals/sizes.py` gives each site's part in each measure, from what its summary already says in the open. No sum was added.

| For | It reads |
|---|---|
| The estimand | The site's stated arms: the treated for `att`, and their product over their sum for `overlap` |
| A further outcome | Whether the site says that it lacks it |
| A subgroup | The site's mean of that subgroup's sign, among the features of its own profile. Where noise could explain that, sites share what the plan leaves |
| A variance | The same, times the inverse sizes of its arms. It is taken both with and without the spread of the site's main outcome, and the larger inflation counts |

Under `ate` the headline's sizes are the rows, so an ordinary study is unchanged. The rules for lacking covariates, copies, likely swaps, discordant sites' patients, borrowing and omitted controls all read these.

## Options that lost

These were settled by working them through, and were not built.

| Option | Why not |
|---|---|
| Read the shares from the opened totals | Which sites are opened apart must be decided first. A hospital with 1% of the rows and all of a subgroup would stay in the common batch |
| Bound a site's share of a subgroup by its rows | Copies with a fifth of the rows would widen every subgroup of under a third of the patients by about 18% more than is needed |
| Open copies as a batch of their own | It gives their variance exactly. But six patients, counted twice, would then pass the floor by themselves |
| Clip each site's noisy count of a subgroup at zero | A thousand sites with none would add thousands of phantom patients, and dilute the one site that has them |

## What is left

- An absent site's arms are unknown, so `whole_network` takes its largest possible share.
- A site that has a further outcome for only some of its patients counts as if it had it for all.
- The allowance for a likely swap is the headline's in every subgroup.
