# A second operation of sealing

Every study and dry run now uses sealed sums, and the privacy budget was rewritten. A model that wrote none of the code tested commit
c7eab4bf as an operator would, with four or five synthetic hospitals. It recorded what clients sent and got, and checked the record.

## Faults

1. **The budget held ordinary work after an upgrade.** Five sites had 171 to 834 rows. Under 0.4.0 one analyst ran 24 studies: a survival
   study, three repeats, two horizons, ten cohorts, two binary outcomes, and six runs of one narrow cohort. None was held. After an upgrade,
   with sealing on, the same work published 11 studies and the other 13 were held. With sealing off, 0 were held. In a fresh sealed network
   none was, so the charges from 0.4.0 tipped it. The work was not run twice under 0.4.0, or twice in a fresh network.
2. **An old version's `unsealed` can change.** It belongs to the study, so version 1 came to name a site that answered only for version 2.
   The digest and the estimate did not change.
3. **The changelog disagreed with the manual and the code.** It said that a policy given to `run` or `up` does not seal without a `seal` line.

## What held

Three runs on three coordinators had 30 faults: kills, pauses, empty `data` folders, late sites, refreshed OMOP tables and a withdrawal.
They had 21 OMOP studies, of which six were in screens and eight had 80 outcomes, and 22 flat studies in which two of five sites did not seal.

| Promise | Evidence |
|---|---|
| Nothing acknowledged is lost, stale or partial | 3,497 reads, with only the second fault above |
| Every estimate recomputes | All 49 versions audited |
| Faults change no digest if no site missed planning | 19 of 19 matched an undisturbed repeat, on the tables from before or after a refresh |
| Absences are marked | Each had a warning, and each late site was in the next version |
| A withdrawal holds | The site was in none of the three versions published meanwhile |
| Sites log what they send | All 313 uses of a summary were in its site's log |
| A dry run counts a site or says that it did not answer | All 30 |
| Intervals cover the truth | 27 of 27 flat headlines, 18 of 18 OMOP headlines, and 651 of 662 secondary outcomes |
| A new question needs nothing at a site | Three other OMOP questions published, audited and covered the truth |
| An upgrade keeps everything | In a deployed network with old policies, 63 studies and dry runs opened, 54 bundles audited, a series predicted the same bytes, and a pending study published |
| Ordinary work is not held | Days of 29 to 36 submissions with binary and continuous outcomes were never held, in two upgraded networks that did not seal and two fresh ones that did |

The intervals share one draw of patients, so they show no gross error but do not measure coverage. The OMOP truth is that of the tables before
the refresh. Cut links, power loss, PostgreSQL sources and standbys were not tested.
