# A study of diabetes escaped the check on revisions of ICD

Found by a model tester of the last fixes to the estimates. Script: `icd_e_code_passes`.

- **How it showed.** With 60% of one site's rows in ICD-9, `dx LIKE 'E11%'` gave an untreated risk of 0.273 (0.266 to 0.281) for 0.320. `LIKE 'C%'` passed too.
- **Cause.** [Our fix for studies that name both revisions](both-revisions-named-refused.md) took no code in E, and no bare letter, for ICD-10.
- **Fix.** E10 to E79 count, since ICD-9 has no such codes, and so does a pattern of one letter other than E or V.
- **Test.** Two cases of `test_a_site_that_is_midway_between_two_systems_of_codes_is_refused`, which failed without it.
- **Cost.** None.
- **Limit.** A study that names another code in E, or one in V, gets no check.
