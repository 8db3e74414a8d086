# A site that changed from ICD-9 to ICD-10 lost its earlier events

Recorded as an expected failure when the check on codes was mended for sites that are wholly in another system.

- **How it showed.** With three quarters of its patients in ICD-9, a site stayed in a study of `dx = 'i50'`, with no warning. Those patients could have no event.
- **Cause.** The check went by the share of the usual codes, and a hospital with other patients has a low share too.
- **Fix.** The codes' shapes tell them apart. Where a study names codes of one shape, and half of the sites or more have only that, the planner adds the convention `System`.
  A site refuses if over 5% of its cohort's coded patients have the other shape. It stays if the study names both, or leaves those patients out, or uses the codes only in a subgroup.
- **Test.** `tests/cohort/vetting/test_code_systems.py`: six studies that are refused, which all failed before, and eleven sound ones. The first has the shares of the expected failure that it replaces.
- **Cost.** One more pass over that column and the cohort, at a site that has such codes. A study of a code that only one revision has must limit its cohort to that revision's years.
- **Not chosen.** Checking the whole table, as the other conventions do, would refuse a site with a longer history than the study reads. Codes of five characters with no point do not count, since 99213 and J1745 belong to one system.
- **Open.** A change that over half of the sites share passes, since a column of mixed shapes may then be sound. So does one between systems of the same shape.
