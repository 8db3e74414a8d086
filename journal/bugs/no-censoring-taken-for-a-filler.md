# A survival study refused a site that had no censoring

Found by a model tester of the fixes to the estimator. Script: `all_discharged_refused`.

- **How it showed.** Every discharge was seen at one site, and 4% were censored elsewhere. The study failed in 3 of 3 draws. 0.3.0 publishes.
- **Cause.** The new check for an outcome of all ones also judged a survival study's event, whose information is in its times.
- **Fix.** It leaves survival studies alone.
- **Test.** `test_a_site_with_no_censoring_is_not_taken_for_a_filler`
- **Cost.** None.
