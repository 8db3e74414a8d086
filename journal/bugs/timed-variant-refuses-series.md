# A timed variant made a series with an untimed outcome fail

**Found by** a tester (`timed_variant_refuses_series`).

**Cause.** A variant was skipped for an untimed outcome only if `follow_up` was its sole key. With any other, the study got half a follow-up.

**Fix.** That outcome takes the rest of the variant, and is skipped if the resolved study is then unchanged.

**Test.** `test_an_untimed_outcome_takes_what_applies_of_a_timed_variant`.
