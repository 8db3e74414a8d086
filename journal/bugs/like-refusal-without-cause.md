# A refusal under `LIKE` named no column or cause

Found by a model tester of the clients and connectors, with `like_refusal_has_no_cause`. It is also in 0.3.0.

- **How it showed.** Under `dx LIKE 'I50%'`, a site that wrote `ICD10:I50.9` was rightly left out, but "for a reason that it may not release".
- **Cause.** Its sentence quoted the commonest matching code at other sites, `i50.9`. The gate keeps back any reason with a number that the analyst did not write, here the 9.
- **Fix.** The sentence says "a code that the study's LIKE matches", and quotes none. The gate is as strict as it was.
- **Test.** `test_a_refusal_under_like_gives_its_cause_and_no_code`, in `tests/site/release/test_gate.py`.
- **Cost.** None.
