# The sparse stage

| Test | Change | Why |
|---|---|---|
| `omop/test_postgres.py`, Eunomia's two hazard ratios | Each was within 0.1 of 1.13. Now both intervals hold 1.13, and their mean is within 0.1 of 1.177. `test_eunomia.py` holds the mean of six draws within 0.075 of 1.13 for OHDSI's own design, and of 1.177 for those two | 1.13 is for [other windows and another population](../sparse-doubts.md#eunomia). One draw's noise is 0.035, so a right answer of 1.18 often failed |
| `sparse/test_stage.py`, nonsense in the steps | It turns off the check for impossible totals | The nonsense would no longer reach the descent, which is what it tests |
| The rest of `sparse/test_stage.py` | Its harness opens totals by the stage's batches. The limits are the same | The first step is now opened by groups |

`benchmarks/accuracy/omop` replaces `benchmarks/sparse` and `benchmarks/omop_truth.py`, and `benchmarks/omop_rounds.py` the former's `site_cost`. The first worlds, and the runs of the arthritis and admissions studies, are not in it.
