# A site's treatment was blank for 99%, and the result said that nobody was left out

**Found by** a model tester of combining unlike sites, in one draw with no script.

**Cause.** Rows with no treatment leave the cohort, as the manual says, and showed only in `attrition`. The sentence on `whole_network`
looked only at sites that did not contribute.

**Fix.** From method 4 that sentence says whom the range is for, and a warning names the sites where over a fifth have no treatment.
The estimate is unchanged. It was right for the patients whose treatment is recorded, and a study may mean to leave the others out.

**Test.** `tests/combining/test_blank_treatment.py`.

**Left.** Such a site still counts in the coverage rule at its rows with a treatment.

**Tried for that (P31), and undone.** [Asking a site whose treatment is blank for over half](../paths/ask_about_blank_treatment.patch) makes it count against coverage, and its expected failure then passes.
But that leaves out a hospital whose recorded patients are sound, and breaks `test_a_site_whose_treatment_is_mostly_blank_is_named`.

**What a fix needs.** The rule reads one count for each site, and a site is wholly in or out. Profile and Score summaries would have to state the blank treatments too, at a cost to the privacy budget, and each stored answer would have to keep that count.
A study that leaves a third arm blank on purpose would then fail the default rule, until its cohort left that arm out.
