# A rare drug with a strong indication gave a risk difference of 1

**Found by** a model tester of the statistics, in `rare_drug_with_indication`.

**How it showed.** With 0.4% treated and no effect, estimates ran from -1 to 2.6, or sound sites were refused as miscoded.

**Cause.** From a small chance, Newton's step overshoots by the odds ratio itself, here 30 logits or more. The fit halved its stride once a step, and stopped
after three to six whatever its state. Its curvature came from 8,192 rows, with about 30 treated.

**Fix.** Every fit in `newton.py`, the search's included, runs until its next step is short, and renews a curvature that has gone stale. The curvature's rows hold 200 of the
rarer label. After 100 steps a fit is withheld from the Map and Fit rounds, and in Score the site says that it did not converge.

**What failed.** More steps alone passed the script on three seeds, but not a like world with the search on (0.557 for 0). The penalties were tuned to the overshooting step, so they
vanished, and coefficients reached 400,000. Neither a step nor the tuning now moves a logistic coefficient by more than 3. Those fits then took 2 to 7 passes, where they had taken up to 92.

**Test.** `tests/learner/test_convergence.py`. All of its three draws fail on 0.3.0.

**Cost.** A rare treatment or outcome reads more rows for its curvature. It was not timed.
