# Deaths after the main outcome passed for losses to follow-up (W45)

**Found by** a tester, in [the first use of totals](../first-use-of-totals.md).

**How it showed.** Where `competing` marked only the deaths that ended the main outcome's follow-up, a secondary outcome's risk was 0.333 (0.326 to 0.340), for 0.314.

**Cause.** The later deaths were read as censoring, so those patients were taken to be still at risk. No analysis of the rows can tell which of them died.

**Fix.** The site is asked, if its other patients imply over ten times as many deaths after the main outcome as it marks, and 11 to 21 more. A site with fewer such patients is not asked.

**Test.** `test_a_site_that_marks_no_death_after_the_main_outcome_is_asked`.
