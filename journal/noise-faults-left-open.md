# Faults of the scoring noise that stay open

None of these had a fix built. Each has an expected failure.

| Id | What we found | Why it stays |
|---|---|---|
| K21 | Where limits [are rehearsed](limits-by-rehearsal.md), a patient with 2,000 like rows moves no sum of her cohort by more than the 3.75 deviations that the tests allow, with the site's fit held. Attrition and a site's stated size still take all of her rows | To limit those would miscount, in silence, any cohort that excludes frequent patients. The stated size is also what shows that rows were cut |
| K10 | Her own weight is limited. The site's balancing moves the other arm's | It needs more noise on Table 1's weighted sums, which would show imbalances that are not there, or a balancing that one patient cannot move |
| P19 | A rehearsal could find so small a residual, and limit the sums to it | A usual change in her outcome would then reach the limit, and cost 6.25 in place of about 0.04. The budget is 4 |
| P20 | Three of 45 draws were three times the median width, which is 0.012. In one, the noise left just over 5% of an arm unseen. In two, the sampling error was four times the usual, probably from a borrowed course that noise had suggested | Both allowances guard against wrong answers. To ask more evidence of them would trade that for width, where both risks are within 1% of certain |
