# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the guesses that
proved wrong. Figures are those measured at the time; [the manual](../docs/) has today's. "The prototypes" were
small programs that tested one idea each before the product was written, and are not in this repository.
[`paths/`](paths/) keeps the code of alternatives that were built and lost.

For a first reading, take [summary federation](summary-federation.md), [learning the features](nuisance-map.md),
[who borrows from whom](transfer-model.md) and [the ledger](ledger-epochs.md).

[`bugs/`](bugs/README.md) has one entry for each bug: who found it, its cause, its fix and its test.

## The approach

| Entry | Question |
|---|---|
| [existing-tools](existing-tools.md) | Could an existing project be patched to serve 60M rows? |
| [summary-federation](summary-federation.md) | Why do sites send fixed-size summaries? |
| [layout](layout.md) | How does the code show, and keep, the line between what reads patients' rows and what does not? |
| [test-suite](test-suite.md) | What makes the suite long, and which tests are in the quick tier? |
| [exact-arithmetic](exact-arithmetic.md) | How does an estimate come out the same, bit for bit, on any machine? |
| [native-kernels](native-kernels.md) | Which loops are worth compiling, and how do they keep the same bits? |
| [speed](speed.md) | Where did the time go, and what moved it? |
| [score-pass](score-pass.md) | How is the pass over all rows one native loop, with the statistics still in Python? |
| [merged-models](merged-models.md) | Why does a large site score most rows with one short model, and where does Score's time still go? |
| [fast-fits](fast-fits.md) | What makes the fits quicker, and why did the search stay slow? |
| [quick-planning](quick-planning.md) | How are the planning rounds made cheaper without losing accuracy? |
| [fewer-rounds](fewer-rounds.md) | Which rounds can be shared or left out, and at what cost in accuracy? |
| [training-steps](training-steps.md) | Where does the time go in a step of the neural network's training? |
| [cold-path](cold-path.md) | Where does the time go between a file and its first study? |
| [listed-columns](listed-columns.md) | What is the least work between a file and its first round? |
| [small-runs](small-runs.md) | When does a second thread help a short pass? |
| [one-site-figures](one-site-figures.md) | What does a study cost one site on a quiet machine, and where does it miss its targets? |
| [frozen-methods](frozen-methods.md) | How do old estimates recompute bit for bit while the live code changes? |

## The statistics

| Entry | Question |
|---|---|
| [encoding](encoding.md) | How do sites code a value alike with no pooled sample? |
| [coding](coding.md) | How are a site's units and codes judged, and thousands of levels adjusted for? |
| [miscodings](miscodings.md) | How are fillers, small factors and reversed flags found, and what can the data not tell? |
| [standing-encoding](standing-encoding.md) | Can a request survive a missing site? |
| [lacking-columns](lacking-columns.md) | What is done with a site that lacks a confounder? |
| [no-overlap](no-overlap.md) | Why did a sign reverse, and what can be said where one arm is empty? |
| [nuisance-map](nuisance-map.md) | Which features leave little enough bias at 60M rows? |
| [term-search](term-search.md) | Why did the search miss large steps, and what finds them in half the time? |
| [shared-network](shared-network.md) | What follows a shape that no product of terms can? |
| [optional-stages](optional-stages.md) | Does each optional stage of the learner still gain anything? |
| [nuisance-fit](nuisance-fit.md) | How are the models fitted in few rounds, when a site may be corrupt? |
| [bias-allowance](bias-allowance.md) | Can the bias that is left be measured, and how does an interval allow for the rest? |
| [sharp-intervals](sharp-intervals.md) | Can the expected bias be taken out, so that intervals narrow? |
| [small-studies](small-studies.md) | What can be done about bias that a study is too small to find? |
| [held-out-worlds](held-out-worlds.md) | How do the intervals do in worlds that nobody tuned on? |
| [honest-intervals](honest-intervals.md) | What keeps coverage with few events, heavy tails and poor overlap? |
| [transfer-model](transfer-model.md) | Who borrows from whom? |
| [restraint](restraint.md) | How far may small sites borrow, if only they differ? |
| [discordant-sites](discordant-sites.md) | How is a corrupt site found, beside others and at any size? |
| [one-judge](one-judge.md) | Where is it decided which sites to trust? And how much code is dead? |
| [profile-intervals](profile-intervals.md) | How wide is one patient's interval when the basis may miss the truth? |
| [fourier-effects](fourier-effects.md) | How do 512 Fourier features give effects for kinds of patients? |
| [fourier-models](fourier-models.md) | How are 4,000 features fitted from pooled sums? |
| [stating-the-result](stating-the-result.md) | What is the headline when bias and a true difference look alike? |
| [methods](methods.md) | How can the statistics change while old estimates still audit? |
| [censoring](censoring.md) | How do censored outcomes fit into the same rounds? |
| [competing-time](competing-time.md) | When did the competing event happen, and when is the analyst asked? |
| [proximal-bridges](proximal-bridges.md) | How are bridges for a hidden confounder fitted from sums? |
| [summary-format](summary-format.md) | What form must sums have to be sealed, and to give hazard ratios and many outcomes? |
| [bias-rule](bias-rule.md) | Which one rule for bias covers, and widens only on evidence? |
| [sparse-covariates](sparse-covariates.md) | How is a propensity model on whole histories fitted from sealed sums? |
| [pooled-profiles](pooled-profiles.md) | How is the effect for kinds of patients learned from totals? |
| [lacking-from-totals](lacking-from-totals.md) | What should a site that lacks a covariate do to an estimate from totals? |
| [a-site-apart](a-site-apart.md) | How does one odd site among a few widen the headline? |
| [outcome-bounds](outcome-bounds.md) | How is a continuous outcome's noise scaled without reading private rows? |
| [stated-limits](stated-limits.md) | What was estimated, when privacy limits a patient's values and rows? |
| [clusters](clusters.md) | How are clusters and seasons allowed for? |
| [pooled-learner](pooled-learner.md) | How do all sites learn the models together, and how near the oracle does that come? |
| [noise-in-fitting](noise-in-fitting.md) | What does noise in the fitting rounds cost, and what does it hide? |
| [few-events](few-events.md) | What interval suits a risk with few events? |
| [poor-overlap](poor-overlap.md) | Why was poor overlap so costly, and how does trimming work? |
| [unequal-follow-up](unequal-follow-up.md) | How are risks estimated where hospitals or arms are followed for different times? |
| [proximal-totals](proximal-totals.md) | How are the bridges for proxies fitted from totals? |
| [sites-from-totals](sites-from-totals.md) | How are odd, copied and unlike hospitals found when sums are sealed? |
| [sparse-censoring](sparse-censoring.md) | How is censoring that follows the history allowed for? |
| [sparse-doubts](sparse-doubts.md) | What does fitting the history's score on the same rows do, and what does it miss? |
| [default-history](default-history.md) | Which records does the history read, and what on day 0 would leak the treatment? |
| [small-omop-studies](small-omop-studies.md) | How near can a small study come to pooled double selection, with no more disclosure? |
| [finishing-the-score](finishing-the-score.md) | How is the history's score kept unbiased under noise, absences and a few strong codes, at a true charge? |
| [noise-in-the-score](noise-in-the-score.md) | How do matching, `trim` and a fit that sites leave allow for the noise in the history's score? |
| [tails-beyond-a-gap](tails-beyond-a-gap.md) | How far do default bounds reach for a few far values, and what does that cover? |
| [profiles-and-borrowing-tried-again](profiles-and-borrowing-tried-again.md) | Why do W15, W40 and W72 stay open, and do sealed totals help small hospitals to borrow? |
| [large-omop-studies](large-omop-studies.md) | Why did common outcomes seem to cover too seldom in large OMOP studies? |
| [swapped-omop-sites](swapped-omop-sites.md) | How is an OMOP site with swapped arms found? |
| [wide-studies](wide-studies.md) | How wide a flat study fits in a site's memory? |
| [table-one-weights](table-one-weights.md) | Why did Table 1 and the balance of histories misstate the weighted arms? |
| [a-week-of-a-year](a-week-of-a-year.md) | What can be said of a hospital that sees little of the horizon? |
| [allowances-that-fade](allowances-that-fade.md) | How do the allowances for barred patients and cut values avoid switching on by chance? |
| [probes-of-waves](probes-of-waves.md) | How do profiles' intervals notice a ripple in three or four modifiers (W16, W46)? |
| [steps-in-profiles](steps-in-profiles.md) | How do profiles find a step from the sums of smooth features? |
| [local-spreads](local-spreads.md) | How does `borrowed` cover small hospitals that differ? |

## Sites

| Entry | Question |
|---|---|
| [canonical-rows](canonical-rows.md) | Why does a site sort its table once? |
| [refresh](refresh.md) | Who says that an export is whole? |
| [reading-tables](reading-tables.md) | What makes reading a large or wide table quick? |
| [misread-sources](misread-sources.md) | How are dates, identifiers and repeated rows read as their owners meant? |
| [damaged-sites](damaged-sites.md) | What does a site do about a damaged, old or full disk? |
| [site-node](site-node.md) | What leaves a site, from which version of its table, and in what order? |
| [site-cost](site-cost.md) | What does a study cost a site, and what can the next one reuse? |
| [site-scheduling](site-scheduling.md) | Which task goes first, and what is kept between studies? |
| [score-summary](score-summary.md) | What can a very small site release safely? |
| [differencing](differencing.md) | What stops two studies from revealing the patients between them? |
| [one-patient](one-patient.md) | How are an extreme cost, a blank and a rare pair of traits hidden without bias? |
| [noise](noise.md) | How does keyed noise hide one patient in every number of a summary? |
| [privacy-budget](privacy-budget.md) | How is a campaign against one patient told from a busy week? |
| [budget-disguises](budget-disguises.md) | Which disguised campaigns did the budget miss, and which still pass it? |
| [budget-for-small-hospitals](budget-for-small-hospitals.md) | How does a small hospital answer a busy week with no person, and no patient moved? |
| [shared-models-privacy](shared-models-privacy.md) | What do the shared models keep of one patient? |
| [event-store](event-store.md) | How are OMOP tables kept, so that a cohort takes seconds? Which other sources are read? |
| [reading-by-patient](reading-by-patient.md) | How does a cohort's cost come to follow the cohort, and not the hospital? |
| [omop-cohorts](omop-cohorts.md) | How is a study's cohort compiled from OMOP tables? |
| [episodes](episodes.md) | How do one study file's keys and ATLAS's cohort definitions share one set of rules? |
| [designs](designs.md) | Where does a design's code live, and how are outcomes that are values read? |
| [matching](matching.md) | How are patients matched, when one can change the others' matches? |
| [grace-periods](grace-periods.md) | How is cloning, censoring and weighting done from sums? |
| [hospital-stays](hospital-stays.md) | How are transfers, discharge and readmission read from OMOP tables? |
| [dictionary](dictionary.md) | How is a column's meaning declared, and not guessed? |
| [declarations](declarations.md) | Who says which reading of a table is right, and what does a result say until then? |
| [decision-log](decision-log.md) | How do a hospital's decisions hold through standbys, old disks and restores? |
| [sealed-sums](sealed-sums.md) | How can coordinators open a total, and no site's own sums? |
| [sealed-sums-review](sealed-sums-review.md) | What did a review of the sealed sums find? |
| [remaining-leaks](remaining-leaks.md) | Which leaks could be closed, and why not the rest? |
| [privacy-of-totals](privacy-of-totals.md) | How are 0.4.0's protections kept when every study goes by totals? |

## Coordinators

| Entry | Question |
|---|---|
| [ledger-epochs](ledger-epochs.md) | How does an acknowledged write survive a replica's old or empty disk? |
| [ledger-arbiters](ledger-arbiters.md) | Should etcd or our own Paxos decide races? |
| [restores-and-sickness](restores-and-sickness.md) | How is a disk from another history told apart, and a sick coordinator kept from the rest? |
| [changing-coordinators](changing-coordinators.md) | How do coordinators join, move and leave while the network runs? |
| [coordinator-routing](coordinator-routing.md) | How does an answer reach the coordinator that drives its study? |
| [stragglers](stragglers.md) | Whom does a round wait for? |
| [jams](jams.md) | Why did healthy sites look like stragglers at 1,000 machines? |
| [week-tail](week-tail.md) | Where do the slowest studies of a busy week lose their time? |
| [harsh-week](harsh-week.md) | Which rules shorten the wait under long outages and mixed coverage rules? |
| [cohort-bounds](cohort-bounds.md) | How closely can an absent site's cohort be bounded? |
| [coordinator-scale](coordinator-scale.md) | What does a coordinator cost at 1,000 sites? |
| [streams](streams.md) | How does a site hear of its work, and what still limits 1,000 sites? |
| [segments](segments.md) | How does an answer reach the driver without claims or loose files? |
| [closing-rounds](closing-rounds.md) | What is left to do after the last answer, and what held back a long queue? |
| [coordinator-speed](coordinator-speed.md) | What slows reads, failover, starting and 1,000 sites? |
| [reads-and-stalls](reads-and-stalls.md) | Where does a read's time go, and why did writes stall at a pause? |
| [own-slowness](own-slowness.md) | Why did busy coordinators lose healthy sites? |
| [thousand-machines](thousand-machines.md) | What happened on 1,000 machines? |
| [reported-seconds](reported-seconds.md) | How is a slow site told from its peers when heartbeats are far apart? |
| [large-estimates](large-estimates.md) | How does an estimate stay linear in its sites? |
| [upgrades](upgrades.md) | What happens while nodes run different releases? |
| [certificates](certificates.md) | Why two roots, and revocation in the ledger? |
| [etcd-timing](etcd-timing.md) | How long should etcd wait before an election? |
| [dependencies](dependencies.md) | What had we wrongly assumed of our dependencies? |

## Using and checking it

| Entry | Question |
|---|---|
| [local-network](local-network.md) | How does a whole network start quickly on one machine? |
| [table-one](table-one.md) | How do Table 1 and attrition leave a site without showing a patient? |
| [derived-columns](derived-columns.md) | How do a hospital's checks see through an analyst's formula? |
| [choosing-sites](choosing-sites.md) | Where does a choice of sites belong, and what can it disclose? |
| [series](series.md) | What can a study's variants share, and what do twenty cost? |
| [console](console.md) | How does a browser get in, and why do the pages have no script? |
| [console-without-script](console-without-script.md) | How do pages with no script print, search and tell of a newer version? |
| [screens-in-the-form](screens-in-the-form.md) | How does the form define a screen, and start from an earlier one? |
| [synthetic-worlds](synthetic-worlds.md) | What makes a benchmark that the estimator can fail? |
| [outside-check](outside-check.md) | How are the promises checked from clients' records alone? |
| [check-of-streams-and-designs](check-of-streams-and-designs.md) | What did an outside check of streams, the store and the new designs find? |
| [check-of-lanes-and-packed-sums](check-of-lanes-and-packed-sums.md) | Did the promises hold with lanes, packed sums and parallel tasks at a site? |
| [changed-tests](changed-tests.md) | Which tests were weakened between releases? |
| [two-false-alarms](two-false-alarms.md) | Did a test hang, and does subtraction show patients? |
| [faults-of-0.4.0](faults-of-0.4.0.md) | What became of 0.4.0's known faults? |
| [trial-of-0.7.0](trial-of-0.7.0.md) | What went wrong when a model tester tried what is new in 0.7.0? |
| [first-use-of-totals](first-use-of-totals.md) | What went wrong when a model first used estimates from totals as an analyst would? |
| [first-operation-of-sealing](first-operation-of-sealing.md) | What went wrong when a model first operated sealing, decisions and OMOP sites? |
| [screens](screens.md) | How is every pair of several arms screened, and what do studies still share? |
| [large-screens](large-screens.md) | What does a screen of 30,000 estimates need? |
| [omop-protocols](omop-protocols.md) | Which of 20 public protocols can be written as study files? |
| [synthetic-omop](synthetic-omop.md) | How is an OMOP network with known effects made? |
| [second-use-of-totals](second-use-of-totals.md) | What went wrong when a model used the one estimator as an analyst would? |
| [second-operation-of-sealing](second-operation-of-sealing.md) | Did the promises hold when a model ran sealed and OMOP studies under faults? |
| [ported-tests/second-reading](ported-tests/second-reading.md) | Which tests were weakened when the older estimator went? The folder has each area's list |
| [one-estimator](one-estimator.md) | What did deleting the older estimator gain and cost, and which goals are met? |
| [a-manual-by-reader](a-manual-by-reader.md) | A manual by reader |
| [a-report-for-a-journal](a-report-for-a-journal.md) | A report that reads as a paper |
| [answers-on-time](answers-on-time.md) | An answer by the analyst's time |
| [cheap-rounds](cheap-rounds.md) | Cheap rounds, and one file for a version's summaries |
| [cheaper-openings](cheaper-openings.md) | What coordinators compute for a study |
| [figures-of-0.3.0](figures-of-0.3.0.md) | The measured figures of release 0.3.0 |
| [idle-studies](idle-studies.md) | What a study costs while nothing happens to it |
| [narrow-links](narrow-links.md) | A coordinator with a narrow link |
| [omop-speed](omop-speed.md) | Making an OMOP study quicker |
| [renewal](renewal.md) | Renewing certificates without the root |
| [score-bytes](score-bytes.md) | The size of a Score summary |
| [word-widths](word-widths.md) | The bits of a sealed sum |
| [score-kernels](score-kernels.md) | The cost of Census and Score |
| [study-form](study-form.md) | Defining and submitting a study in the browser |
| [fitting-panel](fitting-panel.md) | Fitting on a panel of sites, and on only enough rows |
| [speed-of-0.5.0](speed-of-0.5.0.md) | Where the work on speed, operation and the console stands |
| [speed-of-0.7.0](speed-of-0.7.0.md) | Every timed run of release 0.7.0, beside 0.6.0 and the first version |
| [baseline-risks](baseline-risks.md) | Hospitals whose baseline risks differ |
| [late-entrants](late-entrants.md) | Censoring that the year of entry decides |
| [heavy-loss](heavy-loss.md) | A secondary outcome under heavy loss to follow-up |
| [many-machines](many-machines.md) | What only separate machines could show |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a study at full size, beside the hardware's limit |
| [overload](overload.md) | Coordinators under a long queue |
| [release-0.5.0](release-0.5.0.md) | What release 0.5.0 met and missed |
| [release-check-of-0.5.0](release-check-of-0.5.0.md) | The check of release 0.5.0 |
| [release-0.7.0](release-0.7.0.md) | What release 0.7.0 met and missed |
| [release-check-of-0.7.0](release-check-of-0.7.0.md) | The check of release 0.7.0 |
| [installing-0.7.0](installing-0.7.0.md) | Does release 0.7.0 install, and does all that 0.6.0 stored or documented still work? |
| [waiting-to-seal](waiting-to-seal.md) | A small site while the coordinators change |
| [what-a-newcomer-misread](what-a-newcomer-misread.md) | Pages that said something false |
| [tests-on-one-draw](tests-on-one-draw.md) | Which tests rested on one draw of the noise, and which showed a real loss? |

## Mending 0.5.0

| Entry | Subject |
|---|---|
| [faults-of-0.5.0](faults-of-0.5.0.md) | The state of every known fault, and what the fixes cost |
| [budget-and-the-crowd](budget-and-the-crowd.md) | Counting the other hospitals in a sealed total |
| [budget-over-many-cohorts](budget-over-many-cohorts.md) | Why the budget held ordinary OMOP work |
| [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) | Five open faults, beside an analysis of the pooled rows |
| [correcting-and-carrying](correcting-and-carrying.md) | Correcting for a lacking covariate, and carrying an effect to a site's own baseline |
| [farewells](farewells.md) | A farewell at an orderly stop |
| [file-times-left](file-times-left.md) | The file times that are still read for decisions and membership |
| [fits-in-pages](fits-in-pages.md) | Fits read every row, a page at a time |
| [pages-score-themselves](pages-score-themselves.md) | One reading of a large site, on all its cores |
| [fused-rows](fused-rows.md) | NumPy functions of rows, traced and run as one kernel |
| [frequent-patients](frequent-patients.md) | Patients with many rows |
| [hazards-follow-events](hazards-follow-events.md) | Hazard ratios and curves that follow the events |
| [lacking-among-differing-sites](lacking-among-differing-sites.md) | A lacking covariate, among sites that truly differ |
| [lasting-noise](lasting-noise.md) | Noise that lasts from one extract to the next |
| [leaderless-by-default](leaderless-by-default.md) | Paxos is the default arbiter |
| [catching-up](catching-up.md) | How does an empty coordinator copy at the speed of its link? |
| [one-arbiter](one-arbiter.md) | Can Paxos be trusted alone, and etcd go? |
| [left-out-patients](left-out-patients.md) | The patients whom a secondary outcome's weights leave out |
| [likely-swaps](likely-swaps.md) | Allowing for a swap that is likely but not sure |
| [limits-by-rehearsal](limits-by-rehearsal.md) | Limits by rehearsal |
| [limits-of-pooled-rows](limits-of-pooled-rows.md) | Faulty hospitals that pooled rows cannot find either |
| [look-alike-tables](look-alike-tables.md) | Faulty tables that look like sound ones |
| [marks-of-whole-histories](marks-of-whole-histories.md) | A mark stands for the whole history |
| [noise-faults-left-open](noise-faults-left-open.md) | Faults of the scoring noise that stay open |
| [noise-floor](noise-floor.md) | A site's floor under the fitting rounds' noise |
| [noise-on-what-is-told-twice](noise-on-what-is-told-twice.md) | Noise on what is told twice |
| [one-definition-of-a-change](one-definition-of-a-change.md) | One definition of "this study, with that changed" |
| [one-model-of-a-site](one-model-of-a-site.md) | One model of each site |
| [one-reader](one-reader.md) | One reader for flat and OMOP tables |
| [one-score-for-timed-outcomes](one-score-for-timed-outcomes.md) | One score for every timed outcome |
| [open-privacy-holes](open-privacy-holes.md) | Privacy holes that stay open |
| [outcomes-measured-again](outcomes-measured-again.md) | Outcomes' known bugs, measured again |
| [answers-stand](answers-stand.md) | How does a late site adapt to a plan, so that the others need not answer again? |
| [the-long-tail](the-long-tail.md) | Why were the slowest studies slow, and how much of that can coordination remove? |
| [showing-the-wait](showing-the-wait.md) | How is a study's time left forecast, and a site's pace measured? |
| [what-the-budget-missed](what-the-budget-missed.md) | Which undercharges were closed, why one was not, and how does a screen last? |
| [one-scheduler](one-scheduler.md) | Where does the wait go once answers stand, and what did each rule gain? |
| [plans-that-suit](plans-that-suit.md) | A plan must suit the patients that it scores |
| [policy-in-force](policy-in-force.md) | The policy in force is computed, and the file is the hospital's alone |
| [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) | Profiles, proxies and small groups: what stays open |
| [reboots-with-a-site-down](reboots-with-a-site-down.md) | Most sites vouch for a reboot, if they ran throughout |
| [secondary-outcomes-still-open](secondary-outcomes-still-open.md) | What is still wrong with secondary outcomes |
| [accounting-for-records](accounting-for-records.md) | How is every OMOP record used, or counted under a reason? |
| [seeing-and-counting](seeing-and-counting.md) | What an OMOP site can see, and what it loses |
| [short-batches](short-batches.md) | Batches that are under the floor |
| [subgroup-models](subgroup-models.md) | Subgroups get models that know them |
| [tables-that-look-alike](tables-that-look-alike.md) | Faulty tables that look like sound ones |
| [waits-left-open](waits-left-open.md) | Waits and refusals that were left open |
| [what-a-stored-time-means](what-a-stored-time-means.md) | What a stored time means |
| [witnessed-restores](witnessed-restores.md) | Restores are judged by witnesses |

## From the last checks of 0.6.0

| Entry | Subject |
|---|---|
| [doubts-that-matter](doubts-that-matter.md) | A doubt about a table matters only if it could change the answer |
| [models-for-each-subgroup-column](models-for-each-subgroup-column.md) | Each subgroup's column gets models of its own (W72) |
| [washouts-at-full-cost](washouts-at-full-cost.md) | A washout is charged as in 0.5.0 |
| [subgroup-bridges](subgroup-bridges.md) | With proxies, each subgroup has bridges of its own (W53) |
| [one-estimator](one-estimator.md) | Every outcome has shared models and the doubly robust score |
| [changed-tests-of-0.7.0](changed-tests-of-0.7.0.md) | Every check that was weakened or replaced since 0.6.0, with a reviewer's verdict |
| [outside-cases-of-0.7.0](outside-cases-of-0.7.0.md) | Which outside cases and which goals for records and designs hold in 0.7.0? |
| [a-slow-sites-work](a-slow-sites-work.md) | What did the real hours wait for, why did the budget's check grow, and are its sit-outs real? |
| [the-budgets-memory](the-budgets-memory.md) | Why did a large site decline studies that fitted, and a small one slow a screen? |

## Mending 0.7.0

| Entry | Subject |
|---|---|
| [bars-in-the-store](bars-in-the-store.md) | Bars are applied where the store gives out records |
| [changed-tests-of-0.8.0](changed-tests-of-0.8.0.md) | The tests of 0.7.0 that 0.8.0 changed |
| [cost-of-the-fixes-of-0.7.0](cost-of-the-fixes-of-0.7.0.md) | What the fixes to 0.7.0 cost |
| [database-reader](database-reader.md) | One reader for every database |
| [declarations-travel-with-the-table](declarations-travel-with-the-table.md) | Declarations travel with the table |
| [earlier-treatment](earlier-treatment.md) | Earlier use of an entry's treatment |
| [faint-subgroups](faint-subgroups.md) | A subgroup that confounds faintly, in a matched study |
| [many-codes](many-codes.md) | A covariate with many codes |
| [measures-are-followed](measures-are-followed.md) | Measures are followed |
| [one-type-for-a-figure](one-type-for-a-figure.md) | One type for a figure |
| [outcomes-apart](outcomes-apart.md) | Outcomes apart |
| [precision-of-sums](precision-of-sums.md) | How finely is a patient's term rounded? |
| [shares-of-a-figure](shares-of-a-figure.md) | Each site's share of each figure |
| [source-state](source-state.md) | One state for a source |
| [stays-of-the-patient](stays-of-the-patient.md) | Stays are a fact about the patient |
| [stopping-any-study](stopping-any-study.md) | Stopping any study's work |
| [unknown-is-not-zero](unknown-is-not-zero.md) | Unknown is not zero |
