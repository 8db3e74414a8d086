# Earlier use of an entry's treatment

What should an entry study do, by default, with patients who had the treatment before day 0?

## The problem

The treatment's concepts were left out of the whole history, which suits new users. In the tutorial's design, earlier use then confounded in silence: +0.12 for 0. And only a record's first day was read, so a course that began on the eve of admission counted as no treatment.

## The choice

| Patients | Kept | Other ways |
|---|---|---|
| Use that has ended | Adjusted for, as history in the windows before day 0. That gave -0.008 (-0.027 to 0.011) for 0 | Leaving them out would drop every stay after a treated one, and the brief's question is about all stays. A covariate in every study would be constant in most, and needs the policy's leave |
| A course that goes on at day 0 | Left out, in a line of the attrition. The arms' risks were 0.099 and 0.255, for 0.100 and 0.255 | Counted as treated, they would all be in one arm, and their own flag in the history would then break overlap |

Only the first column was built. Each figure is one draw of about 10,000 patients.

A course that is joined across gaps goes on at day 0 only if a refill comes, perhaps after the landmark. So the rule asks whether a dose on day 0 would join it, which earlier records decide.

The rule would empty a study of going on against stopping. So it is not applied if `cohort` asks for the treatment's records of day -1, and no new key was needed. At first any reading of them lifted it, and [a washout then let patients in](bugs/washout-kept-patients-on-the-drug.md).

The treatment's ends are now read, but a site is not asked about them. An end that is unreadable or never comes leaves the patient out, and a blank one leaves her use to the history.
