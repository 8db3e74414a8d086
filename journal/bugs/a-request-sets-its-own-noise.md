# A request could drown a fitting round's noise, or turn it off

**Found by** the list of known bugs: the rest of K1. Reading the layouts for the same mistake showed the second way.

**How it showed.** Directions a thousand times as long, a low `information`, a hazard of e⁶ or a tiny propensity magnified the sums, and left their noise as it was.
A negative stride in a sparse step gave a part a negative deviation, which `roundable` turned into no noise at all.

**Cause.** The noise came from what the request said that a patient adds, and nothing compared that with what patients did add.

**Fix.** A site measures it, and [raises the noise](../noise-floor.md). In every round, `outgoing` refuses a vector with a non-zero entry whose noise is not positive.

**What is left.** A request can still gain a factor of eight, and average over entries and rounds. Only a bound on a patient's whole contribution would stop that, and [that failed](../open-privacy-holes.md), as K15.

**Tests.** `tests/disclosure/test_noise_floor.py`. It replaces the expected failure `test_longer_directions_get_more_noise`, which looked for any rise in the request's own noise.
The new test sends directions a thousand times as long to a site, and asks for at least 125 times the noise on what leaves.
