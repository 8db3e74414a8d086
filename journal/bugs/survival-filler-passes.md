# An event of all ones passed in a survival study

Found by a model tester of the last fixes. Script: `survival_filler`.

- **How it showed.** A risk was 0.394 (0.383 to 0.405) for 0.343, with no warning.
- **Cause.** The fix for [no-censoring-taken-for-a-filler](no-censoring-taken-for-a-filler.md) exempted every survival study.
- **Fix.** It exempts only those in which some other site censors under 15%.
- **Test.** `test_an_event_of_all_ones_is_refused_where_others_are_often_censored`
- **Cost.** A site that truly sees every event is refused if all others censor more.
