# Wide studies

A Fit round sends each model's whole curvature. The case `wide_study_passes_memory_limit` (500 text covariates of 12 levels, so 6,506 columns) asked for
42 million sums. The site reached 1,770 MiB and the coordinator 3,269 before the study was declined, after 133 s.

## What changed

1. **The planner refuses a study after Profile** if it has over 2,500 columns, or if its models times its columns squared pass 25 million.
2. **Fewer copies.** Each cached request kept its units, noise, loadings and sources for every entry. They are now made when needed, and normal draws are
   worked out in blocks. With 2,000 flags the coordinator fell from 2,230 MiB to 1,218, and the site from 775 to 676. No byte of any round changed.
3. **A site claims 48 bytes for each sum before it starts**, so that one with little memory declines early. Six copies is a judgement.
4. **A reply between coordinators may be 1 GiB, and not 32 MiB.** One of five coordinators sends six shares, which is 48 MB for 1,000 flags. That study had
   not ended after 100 s. It now takes 25 s, and 2,000 flags take 91 s, with the same estimates as under one coordinator. Paging the shares would bound the
   memory too, but needs another protocol.

## Measurements

Each is one run at one site of 20,000 rows, on a busy machine, with the site's peak in MiB. The coordinator's figures above leave out its workers.

| Study | 0.4.0 | Before | Now |
|---|---|---|---|
| 1,000 flags | Published, 373, 4 s | Published, 432, 19 s | Published, 408, 25 s with five coordinators |
| 1,997 flags | Published, 659, 22 s | Published, 775, 76 s | Published, 676, 69 s |
| 1,997 flags, survival | Published, 1,029, 30 s | | Published, 720, 145 s |
| 190 text covariates | | | Published, 661, 115 s |
| 250 text covariates | Declined, 1,030 | | |
| 500 text covariates | Declined, 983, 13 s | Declined, 1,770, 133 s | Refused, 126 |

With three sites and 1,997 flags, of which 50 confound, the estimate was -0.098 (-0.106 to -0.090) for a truth of -0.1. The survival study gave -0.123
(-0.141 to -0.108) for -0.125.

## Limits that lost

- 12.5 million alone refused the survival study, which 0.4.0 published and which fits.
- 25 million alone admitted 270 text covariates. The site declined those for memory, at 1,054 MiB, but only after 224 s.

Offering weak indicators to the stepwise selection was not tried, since each study here that 0.4.0 published still publishes. It might win back the time.
