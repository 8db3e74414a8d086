# A measure that counts records was biased by loss

**Found by** a tester: `measure_drops_events_that_end_treatment` and `random_loss_biases_a_count`.

**How it showed.** A drug that was stopped after a bleed seemed to prevent half of them. With wholly random loss and a third dying, a count was 13 standard errors off.

**Cause.** `any` was blank after any early end, even with its record seen. And one chance of a value served all, though those who die early need less follow-up.

**Fix.** A record that was seen stays. Each patient is weighted by her chance of being followed for as long as she needed: [measures are followed](../measures-are-followed.md). The check `deaths` uses the same weights.

**Test.** `tests/designs/test_followed_measures.py`.
