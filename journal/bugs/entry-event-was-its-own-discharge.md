# A diagnosis, or a refined visit, was its own discharge

Found by a model tester of combined options. Scripts: `diagnosis_as_entry_is_its_own_discharge`, `refined_stay_ends_at_a_transfer`.

- **How it showed.** Differences of +0.07 and +0.10 for 0, under the words "A transfer is no discharge".
- **Cause.** The discharge was the last day of the entry set's own episodes.
- **Fix.** It is the end of [the stay that holds day 0](../stays-of-the-patient.md). That stay's blank ends are accounted for as the entry event's.
- **Test.** `test_a_discharge_is_the_end_of_the_stay_that_holds_any_entry_event`
