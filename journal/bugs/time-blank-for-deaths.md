# A time that was blank for every death passed

Found by a model tester of the estimates. Script: `time_blank_for_deaths`.

- **How it showed.** Those with the competing event were censored at zero, and the risk was 39.4% (38.6 to 40.2) for 27.8%.
- **Cause.** The check for missing times looked only at patients with no event of either kind.
- **Fix.** A site also refuses if the time is blank for ten points more of those with the event, or with the competing event, than of the rest.
- **Test.** `test_a_time_that_is_blank_for_one_kind_of_ending_is_refused`.
- **Cost.** None.
