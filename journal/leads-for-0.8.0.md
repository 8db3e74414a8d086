# Leads that the first fixes of 0.7.0 left

Testers and fixers saw these and had no time to trace them. None is confirmed unless it says so, and none has a test. Confirmed faults are in [the known issues](../docs/known-issues.md).

## Fixes that caused a fault

Take these first: W162 (a false outage), R60 (one barred record declines an era, so the refusal tells of that record) and R23 (a table dealt into parts is refused). W170 and W171 are of matching with subgroups, where mean widths with a rare arm are 5 to 8% above 0.7.0's.
The fixes of W160 and W161 have had no tester.

## Estimates

- The outside case `small_omop_study_stays_confounded` fails at seed 1, with a mean error of 1.25 standard errors against a limit of 0.82. Over 16 draws it averages 0.78, in 0.7.0 too.
- `proxy_blank_in_one_arm_biases` fails on seeds 4 and 5 (W110).
- Forty treated patients among four million gave an impossible effect, from the noise.
- Matching with 400 codes left a secondary outcome two standard errors off, in 0.7.0 too. It is probably W92.
- A site whose covariate is coded the other way round biased a secondary outcome by 0.03 to 0.05.
- A text covariate that one site fills with one ordinary level is not taken as lacking: 1.28 for 1.
- A negative `treatment_time` at one site passed, and moved that site's effect from -0.18 to -0.22.
- Sites' effects on a further outcome are not compared, so a reversal that no covariate predicts goes unseen.
- A secondary hazard ratio takes a subgroup's confounding from the risk at the horizon only.
- If only the large sites refuse the rounds of histories, that model is a small site's alone (from reading).
- A sound late site that treats the young was refused in a survival study, as having its treatment reversed.

## OMOP designs

- Periods that end at the last visit can bias new-user studies too, and no site is asked about that.
- In going on against stopping, a long prescription with no new record by the landmark counts as stopped (from reading).
- An ATLAS treatment with no exit rule leaves out every earlier user.
- A cohort whose formula mixes recent use with another column still counts as asking for earlier users.
- `rows_per_patient` on a flat table of stays samples at random, since the rows have no dates.
- In 1 of 72 random entry studies, the largest sound site was left out as unable to see measurements.
- Made-up tables with `episodes = "all"`, or with a short past, show false outages.
- Short periods refuse a world with visits every 90 days and a horizon of 90, where 0.7.0 showed no bias in one draw.
- In process, a study that every site refuses in its first round raises a `TypeError` in `homes_of_sets`.

## Privacy and holding

- A code for two diseases keeps its open record, so a study may find it by ruling out every other source code.
- A title that ends a row of the terminal, or spaces in a literal, may still forge a heading in `site held`.
- An outcome whose set names an arm has a new hash for each drug, so a screen of over 33 drugs could be held.
- That a site's own matching score tells no more than is charged has been measured only for a usual patient.

## Sources

- By ODBC to engines other than PostgreSQL, a query cannot be cancelled, and a cell of over 4,096 bytes fails without naming its column.
- On unknown engines, a table that is both hidden and unreadable counts as absent.
- Delta files are decoded twice and SQLite queries run twice. Neither was timed.
- Not tried: upgrades of ODBC, Delta and OMOP on PostgreSQL, and kills during a refresh.
- The upgrade forgets 0.7.0's note of a failed refresh, and its use of `--rows` (from reading).
- A first `sudo site refresh` of OMOP tables leaves `data/stores` to root (from reading).

## The network

- With its node running, a hospital's new declaration holds for its old table until it refreshes.
- `EnvelopeCopier` skips any study with a shelf, so it never completes a partial copy after a restart (from reading).
- After restores, sites' logs had two summaries under one study and round in 2 to 9% of rounds.
- A backup's check counts records, so later writes could hide a missed one (from reading).
- An abandoned `network replace` shuts out the live machine at a later `confirm` (from reading).
- A poll asks about only the first 1,000 resting studies, so a site may keep old tables (from reading).
- With over 256 tasks at a site, a dry run waited over 25 s.
- While the coordinators went from five to three, one and three, 16 studies closed without a site of seven treated patients.
- Not tried: thin links, seven coordinators, and the turning of envelope keys.
