# A study whose fits were all lost failed with a KeyError

**Found by** a tester: `seven_coordinators_lose_the_fits`, of which this is the second cause.

**How it showed.** `The summaries could not be combined: 'odds'`.

**Cause.** If no fit is answered, the final models leave each site free to fit its own slopes. The Census had been laid out for the models as they were before that, which need no part "odds".

**Fix.** The settled models are the final ones, less their balancing.

**Test.** `test_settled_models_are_the_final_ones_though_no_fit_was_answered`.
