# A grace period lost a secondary outcome's early events

**Found by** a tester: `grace_loses_early_secondary_events` and `grace_measure_loses_early_events`.

**How it showed.** Nobody started heparin after a bleed, and it did nothing. With bleeding as a secondary outcome, it seemed to prevent 20 bleeds in 1,000.

**Cause.** Only the main outcome or death ended a patient's choices. Every other outcome took the weight of her last day, which is 0 under "start" if she never started, and nobody who had bled started in her place. A main outcome that was an `any` measure failed alike.

**Fix.** For each outcome, a patient keeps the weights of the day on which she had it, and is cloned if she needs a row in the other arm: [grace periods](../grace-periods.md#outcomes-that-leave-the-choices-open).

**Test.** `tests/designs/test_early_in_grace.py`.
