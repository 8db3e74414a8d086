# A site's treatment was blank for 99%, and the result said that nobody was left out

**Found by** a model tester of combining unlike sites, in one draw with no script.

**Cause.** Rows with no treatment leave the cohort, as the manual says, and showed only in `attrition`. The sentence on `whole_network`
looked only at sites that did not contribute.

**Fix.** From method 4 that sentence says whom the range is for, and a warning names the sites where over a fifth have no treatment.
The estimate is unchanged. It was right for the patients whose treatment is recorded, and a study may mean to leave the others out.

**Test.** `tests/estimation/pipeline/test_blank_treatment.py`.

**Left.** Such a site still counts in the coverage rule at its rows with a treatment.
