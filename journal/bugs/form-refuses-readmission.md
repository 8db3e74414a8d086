# The form refused readmission as an outcome

The case `form_refuses_readmission`.

- **Found by.** A tester.
- **How it showed.** "It defines the arms, so it cannot be an outcome".
- **Cause.** The entry event's set was reused for the outcome.
- **Fix.** They get a set each, such as `stroke` and `recurrent_stroke`.
- **Test.** `tests/console/test_form.py`: `test_one_concept_can_be_both_the_entry_event_and_the_outcome`.
