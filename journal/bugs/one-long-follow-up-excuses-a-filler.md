# A survival event of all 1s passed if any one site seldom censored

Found by a model tester of the clients and connectors. Script: `survival_filler_beside_long_follow_up`.

- **How it showed.** A control risk of 0.539 (0.529 to 0.549) for 0.503, beside sites that censor 40%, 40% and 11%.
- **Cause.** The excuse for a site that sees every event went by the lowest share elsewhere.
- **Fix.** It goes by the median.
- **Test.** `test_one_site_that_seldom_censors_does_not_excuse_an_event_of_all_ones`.
- **Cost.** None.
