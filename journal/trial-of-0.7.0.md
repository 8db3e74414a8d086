# A model tester's trial of 0.7.0

A model tester used what is new in 0.7.0 as an epidemiologist would, from the manual alone, and read the source only afterwards. No person has tried it.

The data were three hospitals of 4,000 patients, from a generator that was written for the trial and kept each patient's truth. One hospital saved CDM 5.3 as Excel would, one Parquet, and one gzipped CSV from pandas.
Cohorts were counted from that truth, apart from the product. Eunomia and three flat tables were tried too.

## Wrong answers

None of these gave a warning.

| Study | Truth | It gave | Cause | It now gives |
|---|---|---|---|---|
| Discharge to a nursing home within 10 days of admission | 23% | 0.1% | The outcome is the same kind of visit as the entry, so it was dropped as a transfer | 23 to 25% |
| The same kind of outcome, where one of two files of visits lacks the destination | 169 events | 93 | A column counted as present if any part had it | The site sits out, and names the column |
| A cohort by race, where one of two files of people lacks it | 479 patients | 240 | The same | The site lacks the column |
| Ten strata, with `care_site` as a confounder | -97 per 1,000 | -22 (-101 to -18) | Equal ids of different hospitals were one level, and strata read only the shared score | -90 (-109 to -71) |

Matching moved from -28 to -82, for fewer patients. Weighting was right throughout, since it has each hospital's own terms.

Three remedies for care sites were weighed, and only the last was built:

- **Put the hospital's name in each level.** Table 1 would then open one hospital's counts from a sealed total.
- **Match on the hospital's own terms.** One patient would move everyone's score, which voids [the bound on what she changes](matching.md).
- **Give the shared model each care site's share of treated patients,** as a covariate with many levels already has. It weakens that bound only within a care site.

In two hospitals with no true effect, ten strata went from 0.056, 0.076 and 0.104 to 0.025, 0.022 and 0.018, with 4, 12 and 30 care sites. Weighting moved by at most 0.014. Each figure is one draw.
A flat table does not say which columns are a hospital's own, so there the fault remains, as W90. Table 1 still adds up equal ids.

## Sound input that was refused

- `fedeffect episodes` took no settings. It told a hospital to set `date_order`, with nowhere to do so, and could not read a database. It now takes a site's home.
- A study that was read into a Python dictionary, as the manual shows, failed if it named an ATLAS file.
- An ATLAS export in UTF-16, as PowerShell writes, was called malformed. An OMOP table in UTF-16 was said to lack `person_id`, and the message now names `encoding`.

## What the manual did not say

- An outcome that is the entry's kind of visit leaves everyone out as a prior one, without `next` or `outcome_washout_days = 0`.
- A set with `discharged_to` lasts one day, so records `during` it gave 85 patients where the stays had 1,179. A warning did point to this.
- One unusable set blanks the whole Charlson index. The warning names only the set.

## Seen and left

- For some seconds after `site refresh`, a dry run can list the site as stuck. It did so in 5 of 18 tries, on a busy machine.
- `site check` says that a study counts nobody as observed in an outage. A study makes its own test, and may find none.
- Where next to nothing predicts the treatment, a warning can say that a model is worse than a constant, and suggest miscoding.
- With about five deaths in an arm of 1,100 stays, one draw of three gave that risk an upper limit of 18%, and the others 1 to 2%. A site then sat out of the fourth draw, as R8 describes.
- Three sound flat hospitals whose wards had different risks were taken to have swapped their outcome, in 4 of a screen's 9 studies. The message gave the remedy.

## What was right

Counts agreed with the truth, within their noise, for races and their descendants, the Charlson index and its grades, causes of death, joined stays, `with`, `without`, `min_days`, values and measures.
`fedeffect episodes` gave exactly the true numbers of rows for four definitions. Grace periods, screens, bundles, audits and every frame ran, and about 35 mistakes in studies were each refused by name. No command gave a traceback.

## A wrong guess

Three runs of the mended discharge study gave 0.008 to 0.027, and one failed its checks of fit, which looked like a further fault. But dozens of like studies had gone before, so some sites had raised their noise, as the result said. On a fresh network, seven runs gave 0.011 to 0.018 for a true 0.016.

## After the last changes

On three coordinators, the mended studies gave the same answers within their noise. With follow-up that ends before the horizon for many, the difference was -138 per 1,000 (-160 to -116) for a true -130.
In Chromium, the console's three forms for screens, and an uploaded screen with ATLAS files and variants, gave the true cohorts. Only the screen of drugs was submitted. Misspelt, repeated and lone arms were refused at the form.
Databases other than a DuckDB file, a hospital's own policy, proxies and the upgrade were not tried.
