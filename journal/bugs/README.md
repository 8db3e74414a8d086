# Bugs

One entry for each bug of release 0.3.0, for those that its fixes caused, and for some that were found in 0.4.0. The finders were models. A script that an entry names is the finder's own, and is not in
this repository; the test is. The manual's [known issues](../../docs/known-issues.md) are those that are still open.
An entry describes the release in which its bug was found. [What became of 0.4.0's known faults](../faults-of-0.4.0.md) has the later fixes and their tests.

## Lost or denied estimates, and changing coordinators

| Entry | Bug |
|---|---|
| [away-coordinator-never-returns](away-coordinator-never-returns.md) | A coordinator that was away during a change never served again |
| [drill-folder-erases-network](drill-folder-erases-network.md) | A data folder from a restore drill erased everything since the backup |
| [failed-sync-is-retried](failed-sync-is-retried.md) | A second `fsync` acknowledged a file that no disk had |
| [foreign-lone-folder-takes-over](foreign-lone-folder-takes-over.md) | A trial network's data folder took over a network of three |
| [full-disk-stale-progress](full-disk-stale-progress.md) | A coordinator with a full disk showed an earlier round |
| [index-hides-study](index-hides-study.md) | A damaged index made a coordinator deny a study |
| [lone-log-damaged](lone-log-damaged.md) | A flipped bit in the write-ahead log silently took estimates away |
| [old-data-folder-erases-all](old-data-folder-erases-all.md) | One old data folder erased every estimate on all three coordinators |
| [old-disk-erases-grown-network](old-disk-erases-grown-network.md) | An old disk from the day of a growth erased the others after a power cut |
| [old-disk-from-before-growing](old-disk-from-before-growing.md) | A home from before the network grew served alone, beside the other two |
| [paging-skips-a-twin](paging-skips-a-twin.md) | Paging skipped a study that shared its place with another |
| [replacement-from-old-authority-erases-all](replacement-from-old-authority-erases-all.md) | A machine that was replaced from an old copy of the authority erased all three |
| [restore-during-growth-waits](restore-during-growth-waits.md) | A restore waited for coordinators that were only announced |
| [shrink-returns-with-vote](shrink-returns-with-vote.md) | `shrink` succeeded while the coordinator still voted |
| [stopped-backup-leaves-part](stopped-backup-leaves-part.md) | A backup that was stopped left part of a copy |
| [unreadable-file-is-not-repaired](unreadable-file-is-not-repaired.md) | One file that read as EIO kept a coordinator out |

## Wrong estimates from sound data

| Entry | Bug |
|---|---|
| [bias-correction-overshoots](bias-correction-overshoots.md) | The correction for the models' bias made a right estimate wrong |
| [blow-ups-at-60m-rows](blow-ups-at-60m-rows.md) | Two draws of 60M rows were 25 times too wide, and far off |
| [broad-cohort-rescales-modifier](broad-cohort-rescales-modifier.md) | Every site rescaled a sound modifier |
| [calibrated-with-confounded-risk](calibrated-with-confounded-risk.md) | The calibrated effect used the confounded risk |
| [curve-is-for-the-large-site](curve-is-for-the-large-site.md) | Curves were for the large sites' patients |
| [derived-cost-small-sites](derived-cost-small-sites.md) | A rare derived cost was set to zero at small sites |
| [diagnosis-only-at-small-sites](diagnosis-only-at-small-sites.md) | Large sites drowned a diagnosis that only small sites have |
| [few-valued-covariate-saturates](few-valued-covariate-saturates.md) | A site's values all fell on one end code |
| [horizon-in-tenths](horizon-in-tenths.md) | Events on a horizon of 0.3 were dropped |
| [labs-never-ordered](labs-never-ordered.md) | Studies failed over labs that confound next to nothing |
| [lacking-bias-in-a-subgroup](lacking-bias-in-a-subgroup.md) | A subgroup got only the whole site's allowance for a lacking covariate |
| [lacking-covariate-explains-loss](lacking-covariate-explains-loss.md) | The measure of a lacking covariate saw only plain confounding |
| [lacking-site-has-other-mix](lacking-site-has-other-mix.md) | A lacking covariate's bias was measured on other sites' patients |
| [modifier-commonest-level](modifier-commonest-level.md) | A modifier's commonest level took in every level that had no term |
| [modifier-small-sites](modifier-small-sites.md) | Levels that small sites withheld counted as the commonest |
| [modifier-unrecorded-at-a-site](modifier-unrecorded-at-a-site.md) | A site that does not record a flag was counted as patients without it |
| [negative-risk](negative-risk.md) | Impossible figures were published |
| [outcome-never-recorded](outcome-never-recorded.md) | Nothing allowed for patients whose outcome is never recorded |
| [outcome-seldom-recorded](outcome-seldom-recorded.md) | An outcome that was seldom recorded got far too much noise |
| [rare-confounder-small-sites](rare-confounder-small-sites.md) | A listed confounder was not adjusted for if the pooled fit knew nothing of it |
| [rare-drug-with-indication](rare-drug-with-indication.md) | A rare drug with a strong indication gave a risk difference of 1 |
| [referral-centre-replaced](referral-centre-replaced.md) | A sound site with sicker patients was replaced |
| [sensitivity-repeated-rows](sensitivity-repeated-rows.md) | Sensitivity bounds were too narrow with repeated rows |
| [site-with-no-costly-event](site-with-no-costly-event.md) | A site with no costly event was sure of no effect |
| [sixteen-rows-a-patient](sixteen-rows-a-patient.md) | Sixteen rows a patient made the noise thirty times too large |
| [small-study-ward-rule](small-study-ward-rule.md) | Small sites missed a bedside rule that their pooled rows show plainly |
| [survival-new-drug](survival-new-drug.md) | An arm's risk froze where its follow-up stopped |
| [survival-sicker-lost-sooner](survival-sicker-lost-sooner.md) | Risks were biased under constant hazards when the sick were lost sooner |
| [survival-site-short-of-horizon](survival-site-short-of-horizon.md) | A site stayed in though nobody reached the horizon |
| [survival-year-as-covariate](survival-year-as-covariate.md) | Adjusting for calendar year biased the risks |
| [table-one-repeated-rows](table-one-repeated-rows.md) | Table 1's margins ignored repeated patients |
| [variant-level-nobody-has](variant-level-nobody-has.md) | A level that the cohort lacks was given an effect |
| [variant-with-shared-models](variant-with-shared-models.md) | A series' variant was wrong where the same cohort alone was right |

## Rounds, coverage rules and reused work

| Entry | Bug |
|---|---|
| [dry-run-reuses-unvetted-answer](dry-run-reuses-unvetted-answer.md) | A kept answer skipped the site's vetting |
| [earlier-study-changes-estimate](earlier-study-changes-estimate.md) | An earlier study changed an estimate |
| [extract-date-of-later-table](extract-date-of-later-table.md) | A result gave a later table's date |
| [first-upgraded-site-sets-units](first-upgraded-site-sets-units.md) | The first site to upgrade set the units |
| [kept-predictions-of-other-models](kept-predictions-of-other-models.md) | One variant was scored with another's predictions |
| [late-refusal-closes-study](late-refusal-closes-study.md) | A late refusal closed a study |
| [late-site-loses-a-confounder](late-site-loses-a-confounder.md) | Values with no code were scored as the first level |
| [late-site-missing-outcomes](late-site-missing-outcomes.md) | A late site's missing outcomes had no model |
| [late-sites-confounding-not-learned](late-sites-confounding-not-learned.md) | A late site was scored with a plan that knew nothing of it |
| [lenient-variant-stays-queued](lenient-variant-stays-queued.md) | A variant with a laxer rule stayed queued |
| [new-hospital-fails-waiting-study](new-hospital-fails-waiting-study.md) | A new hospital failed a waiting study |
| [offline-site-fails-study](offline-site-fails-study.md) | An offline site failed a study for good |
| [outsider-shapes-study](outsider-shapes-study.md) | A study was planned from today's roster |
| [refreshed-site-counts-at-old-size](refreshed-site-counts-at-old-size.md) | A refreshed site counted at its old size |
| [removed-site-is-included](removed-site-is-included.md) | A removed site was in the estimate |
| [restart-resets-wait](restart-resets-wait.md) | A restart began `wait_s` again |
| [restore-forgets-withdrawal](restore-forgets-withdrawal.md) | A restore forgot a withdrawal |
| [restore-leaves-old-registration](restore-leaves-old-registration.md) | A restored network kept a site's old registration |
| [restore-turns-off-coding-checks](restore-turns-off-coding-checks.md) | A restore turned off the checks on coding |
| [short-follow-up-counts-whole-table](short-follow-up-counts-whole-table.md) | A site with a short follow-up counted at its whole table |
| [silent-miscoded-site-counts-as-empty](silent-miscoded-site-counts-as-empty.md) | The coverage rule was judged on stale or false counts |
| [study-mixes-two-extracts](study-mixes-two-extracts.md) | Old rows were scored with a new extract's encoding |
| [upgraded-study-other-digest](upgraded-study-other-digest.md) | A study that an upgrade restarted had another digest |

## Misread tables, conditions and profiles

| Entry | Bug |
|---|---|
| [coalesce-date-all-blank](coalesce-date-all-blank.md) | A quoted date became a blank beside a column with no values |
| [code-range-in-csv](code-range-in-csv.md) | A range of codes was compared as numbers |
| [codes-for-blank-words](codes-for-blank-words.md) | `[codes]` ignored "N/A" and "" |
| [composite-outcome-blank-part](composite-outcome-blank-part.md) | A composite outcome had one part blank throughout a site |
| [csv-note-refused](csv-note-refused.md) | A note with many commas refused a sound file |
| [csv-stray-quote-footer](csv-stray-quote-footer.md) | A stray quote and a footer hid nine rows in ten |
| [decimal-codes-not-adjusted](decimal-codes-not-adjusted.md) | Codes with decimals went unadjusted where a site held them as numbers |
| [folder-changes-unseen](folder-changes-unseen.md) | A change behind a linked partition was never seen |
| [folder-partition-renamed](folder-partition-renamed.md) | A renamed partition was never seen |
| [folder-reads-backup](folder-reads-backup.md) | A backup in the folder was read as more patients |
| [hive-leading-zero](hive-leading-zero.md) | The partition dx=041 became 41 |
| [like-leading-zero](like-leading-zero.md) | LIKE needed zeros that a site's numbers had lost |
| [locked-database-stops-begun-study](locked-database-stops-begun-study.md) | A locked table froze the whole site |
| [long-codes-as-text](long-codes-as-text.md) | Long codes in doubles were written with an exponent |
| [long-note-memory](long-note-memory.md) | One long note stopped a site |
| [missing-date-in-csv](missing-date-in-csv.md) | A date under `missing` matched only its own spelling |
| [notes-column-exceeds-memory](notes-column-exceeds-memory.md) | A column of notes took six times its size to read |
| [omop-emergency-admissions](omop-emergency-admissions.md) | The OMOP example missed emergency admissions |
| [omop-query-quadratic](omop-query-quadratic.md) | The OMOP example took quadratic time |
| [outcome-in-any-diagnosis](outcome-in-any-diagnosis.md) | An outcome was known only for those who had it |
| [parquet-int96-far-date](parquet-int96-far-date.md) | Spark's 9999-12-31 was read as 1816 |
| [postgres-array-refuses-table](postgres-array-refuses-table.md) | An unused array refused the table |
| [postgres-blocked-sigterm](postgres-blocked-sigterm.md) | A site that waited for its query outlived SIGTERM |
| [postgres-latin1-crash](postgres-latin1-crash.md) | One accented letter stopped a site on a WIN1252 database |
| [postgres-reload-partial](postgres-reload-partial.md) | A half-loaded table was filed under the whole one's checksum |
| [postgres-retyped-column](postgres-retyped-column.md) | A change of a column's type was never seen |
| [predict-date-cohort](predict-date-cohort.md) | `predict` failed if a date was a modifier and in the cohort |
| [predict-decimal-codes](predict-decimal-codes.md) | `predict` lost codes with decimals |
| [predict-drops-blank-line](predict-drops-blank-line.md) | `predict` dropped a blank profile, and shifted the rest |
| [predict-excluded-by-named-cohort](predict-excluded-by-named-cohort.md) | `predict` gave effects for patients whom the cohort excluded |
| [sas-dtdate-crash](sas-dtdate-crash.md) | An unused DTDATE column stopped a site |
| [sas-time-over-a-day](sas-time-over-a-day.md) | A SAS wait of 30 hours was read as 06:00 |
| [scale-refuses-table](scale-refuses-table.md) | One cell under a `scale` refused the whole table |
| [series-mislabels-outcome](series-mislabels-outcome.md) | A series put one outcome's effect under another's name |
| [site-check-stops-at-aside](site-check-stops-at-aside.md) | `site check` stopped at a column that was set aside |
| [stata-date-formats](stata-date-formats.md) | SAS and Stata dates with a display format were plain numbers |
| [text-codes-point-zero](text-codes-point-zero.md) | Codes that pandas wrote as 291.0 matched nothing |

## Privacy and revocation

| Entry | Bug |
|---|---|
| [attrition-of-one-patient](attrition-of-one-patient.md) | A count of lost rows covered one patient |
| [audit-passes-second-estimate](audit-passes-second-estimate.md) | The audit passed a bundle with a second, altered estimate |
| [blank-mrn-is-a-column](blank-mrn-is-a-column.md) | One blank made the record number an ordinary column |
| [check-leaves-a-copy](check-leaves-a-copy.md) | A killed `site check` left a copy of the table |
| [controls-read-one-patient](controls-read-one-patient.md) | Negative controls averaged their noise away |
| [headerless-extract-leaves](headerless-extract-leaves.md) | A table with no header published its first patient as column names |
| [held-hides-fit-cohort](held-hides-fit-cohort.md) | `site held` hid an empty `fit_cohort` |
| [held-never-says-over-budget](held-never-says-over-budget.md) | With `hold`, no study was shown as over budget |
| [mu-change-cancels-noise](mu-change-cancels-noise.md) | Changing mu let the noise be cancelled |
| [never-star-denies-nothing](never-star-denies-nothing.md) | `never = ["*"]` denied nothing |
| [node-log-quotes-a-row](node-log-quotes-a-row.md) | A node that started on a bad table logged a patient's row |
| [noise-scale-reads-one-patient](noise-scale-reads-one-patient.md) | The size of the noise told of one patient |
| [omitted-subgroup-reads-one-patient](omitted-subgroup-reads-one-patient.md) | An omitted subgroup told of one patient |
| [one-arm-count-is-exact](one-arm-count-is-exact.md) | A refusal's count was exact |
| [refusal-reads-one-patient](refusal-reads-one-patient.md) | A refusal told of one patient |
| [rejected-study-runs](rejected-study-runs.md) | A rejected study ran once the hold was lifted |
| [rejoin-registers-denied-column](rejoin-registers-denied-column.md) | A site rejoined under its old policy |
| [restore-lets-revoked-in-briefly](restore-lets-revoked-in-briefly.md) | After a restore, a revoked analyst was served for a moment |
| [revocation-in-capitals](revocation-in-capitals.md) | A serial number in OpenSSL's spelling revoked nobody |
| [revoke-misses-certificate](revoke-misses-certificate.md) | Revoking with an old copy of the authority left a certificate working |
| [summary-sent-after-withdrawal](summary-sent-after-withdrawal.md) | A summary was sent after a withdrawal |
| [table-one-of-one-patient](table-one-of-one-patient.md) | Table 1 gave a level that one patient had |
| [up-readmits-revoked-site](up-readmits-revoked-site.md) | `up` signed a new certificate for a revoked site |
| [withdraw-then-stop](withdraw-then-stop.md) | `site withdraw` returned before anything was done |
| [work-files-readable](work-files-readable.md) | Working files were readable by other accounts |

## Refusals, crashes and hangs

| Entry | Bug |
|---|---|
| [brackets-stop-every-site](brackets-stop-every-site.md) | 9,000 pairs of brackets stopped every site, even after cancelling |
| [code-lists-starve-others](code-lists-starve-others.md) | One analyst's two long studies held a site |
| [excel-ids](excel-ids.md) | Identifiers that a spreadsheet had rounded merged patients |
| [expired-member-not-told](expired-member-not-told.md) | An expired member was told that no majority answers |
| [first-up-cut-short](first-up-cut-short.md) | A first `up` that was cut short could never start again |
| [idle-workers-killed](idle-workers-killed.md) | Workers that were killed once failed a later study |
| [limits-refuse-sound-studies](limits-refuse-sound-studies.md) | Studies within the documented limits were refused |
| [long-cohort-stops-network](long-cohort-stops-network.md) | One dry run stopped all three coordinators |
| [no-room-for-a-worker](no-room-for-a-worker.md) | One coordinator that could not start a worker failed studies for good |
| [oldest-aiohttp-no-failover](oldest-aiohttp-no-failover.md) | Two of the lowest allowed dependencies did not work |
| [oldest-msgspec-damaged-log](oldest-msgspec-damaged-log.md) | With msgspec 0.19, one damaged log line silenced a site |
| [open-answers-jam-restart](open-answers-jam-restart.md) | A restarted coordinator was sent every open answer in one reply |
| [placeholder-id-stalls-score](placeholder-id-stalls-score.md) | A placeholder identifier made Score take quadratic time |
| [scratch-folder-lost](scratch-folder-lost.md) | Every export got 500 once `data/scratch/` was deleted |
| [series-freezes-coordinators](series-freezes-coordinators.md) | One analyst's large series froze every coordinator |
| [sound-hospitals-refused](sound-hospitals-refused.md) | Hospitals with other patients were refused as miscoded |
| [started-in-closed-folder](started-in-closed-folder.md) | No export worked if a coordinator could not enter its working folder |
| [longer-follow-up-taken-for-other-units](longer-follow-up-taken-for-other-units.md) | A site that followed patients for longer was refused for other units |
| [survival-negative-one-site](survival-negative-one-site.md) | Negative follow-up times were refused for the wrong cause |
| [up-hangs-on-revoked-site](up-hangs-on-revoked-site.md) | `up` waited for ever for a revoked site |
| [wide-study-passes-memory-limit](wide-study-passes-memory-limit.md) | One study took a site to twice its memory limit |
| [worker-cannot-start-fails-study](worker-cannot-start-fails-study.md) | A deleted working folder failed studies |

## Found later, or with no script

| Entry | Bug |
|---|---|
| [accepted-answer-is-replaced](accepted-answer-is-replaced.md) | An accepted answer could be replaced after a power cut |
| [additive-flags-widen-profiles](additive-flags-widen-profiles.md) | Flags whose effects add up have wide profiles among many modifiers: still open |
| [allowance-halved-at-a-step](allowance-halved-at-a-step.md) | `predict` missed just past a step into patients whom nobody treats |
| [analysts-pool-their-results](analysts-pool-their-results.md) | The budget missed analysts who pooled their results |
| [approval-cannot-be-taken-back](approval-cannot-be-taken-back.md) | An approval could not be taken back |
| [approval-misses-late-flag](approval-misses-late-flag.md) | An approval could cover passing a budget that the hospital was not shown |
| [approve-covers-unseen-question](approve-covers-unseen-question.md) | An approval covered a question that was never shown |
| [away-site-turns-off-reversal-check](away-site-turns-off-reversal-check.md) | A site's absence turned off the check for a reversed outcome |
| [backup-in-mid-study-frees-budget](backup-in-mid-study-frees-budget.md) | A site's backup from the middle of a study was never charged for it |
| [backup-to-a-mount-point](backup-to-a-mount-point.md) | A backup to the top of a disk was made on another disk, and then failed |
| [blank-column-read-as-an-answer](blank-column-read-as-an-answer.md) | A column that was blank throughout was read as "no" for everyone |
| [blank-date-taken-for-a-missing-outcome](blank-date-taken-for-a-missing-outcome.md) | `readmitted_on - discharged <= 30` weighted for those who never came back |
| [blank-ending-censored-at-its-time](blank-ending-censored-at-its-time.md) | Endings that were blank at random were censored at the very time of the ending |
| [blank-event-censored-at-zero](blank-event-censored-at-zero.md) | A blank survival event was censored at time zero, so the risks were half as high again |
| [blank-treatment-unremarked](blank-treatment-unremarked.md) | A site's treatment was blank for 99%, and the result said that nobody was left out |
| [blanks-outside-the-study-refused](blanks-outside-the-study-refused.md) | The new checks on blanks counted patients whom the study leaves out |
| [both-revisions-named-refused](both-revisions-named-refused.md) | A site with ICD-9 years was refused though the study named both revisions |
| [budget-blind-spots](budget-blind-spots.md) | Some campaigns pass the privacy budget |
| [budget-check-outgrows-memory](budget-check-outgrows-memory.md) | The budget's check outgrew a site's memory |
| [budget-held-pairs-for-false-reasons](budget-held-pairs-for-false-reasons.md) | The budget held plain drug pairs at large hospitals |
| [budget-held-studies-for-a-rare-disposition](budget-held-studies-for-a-rare-disposition.md) | The budget held honest studies of death where one patient had a rare disposition |
| [called-off-newcomer-gets-a-vote](called-off-newcomer-gets-a-vote.md) | A newcomer that was called off could still get a vote, with no address |
| [calls-wait-for-a-pause](calls-wait-for-a-pause.md) | Calls can wait over 0.5 s for a paused coordinator: still open |
| [chance-widens-a-curve](chance-widens-a-curve.md) | Costs that are mostly zero now and then made a flat curve four times as wide |
| [change-score-carried-as-a-ratio](change-score-carried-as-a-ratio.md) | A change score with a discordant site was three to four times too wide |
| [chart-number-displaces-the-identifier](chart-number-displaces-the-identifier.md) | An admission's `chart_no` was taken for the patient, beside `pid` |
| [claim-after-the-log-closed](claim-after-the-log-closed.md) | A stopping coordinator logged an error for a peer's claim |
| [classes-from-two-shift-a-profile](classes-from-two-shift-a-profile.md) | A site that numbered its classes lower shifted a profile again |
| [client-never-gives-up](client-never-gives-up.md) | A command never gave up on coordinators that refused slowly |
| [client-predict-zoned-time](client-predict-zoned-time.md) | `client.predict` read a zoned timestamp in UTC |
| [clock-step-turns-budget-off](clock-step-turns-budget-off.md) | A clock that stepped back turned the budget off |
| [code-checks-read-one-patient](code-checks-read-one-patient.md) | The checks for other codes and for a reversed flag turned on one patient |
| [codes-partly-point-zero](codes-partly-point-zero.md) | 4280 and 4280.0 stayed two codes in one file |
| [codes-that-differ-by-case](codes-that-differ-by-case.md) | Two codes that differ only by case were merged in silence |
| [cohort-below-subgroups](cohort-below-subgroups.md) | A `cohort` written below `[subgroups]` became a subgroup |
| [cohort-end-shows-one-value](cohort-end-shows-one-value.md) | The noise followed the one patient at a column's end in a cohort |
| [collection-counts-twice](collection-counts-twice.md) | Collection counted a file twice, and a test failed now and then |
| [console-figures](console-figures.md) | The console rounded ratios to 0, and showed stale figures |
| [constant-column-widens-a-cohort](constant-column-widens-a-cohort.md) | A column that was blank or constant in a cohort made it 40 to 200 times too wide |
| [constant-outcome](constant-outcome.md) | An outcome that was the same for everyone at a site passed, unless it was a flag of zeros |
| [controls-with-a-lacking-covariate](controls-with-a-lacking-covariate.md) | Negative controls failed for a bias that the estimate had allowed for |
| [coordinator-exits-short-of-memory](coordinator-exits-short-of-memory.md) | A coordinator exited when one of its main loops ran out of memory |
| [coordinator-run-once-as-root](coordinator-run-once-as-root.md) | A coordinator that was once run as root does not start as its own user: fixed in 0.5.0 |
| [count-of-rare-flags](count-of-rare-flags.md) | Flags that about one patient a site has were not adjusted for |
| [counts-refused-as-other-codes](counts-refused-as-other-codes.md) | Sound counts were refused as coded differently |
| [covariate-aims-a-plain-outcome](covariate-aims-a-plain-outcome.md) | A covariate that left one patient out showed her value again |
| [curve-smooths-a-declared-step](curve-smooths-a-declared-step.md) | A curve smoothed over a step that the study declared as a subgroup |
| [cut-files](cut-files.md) | Cut files and unfinished copies passed for tables |
| [daily-visits-pass-for-a-header](daily-visits-pass-for-a-header.md) | A patient who was seen daily passed for a header |
| [damaged-certificate-traceback](damaged-certificate-traceback.md) | A damaged key or certificate gave a traceback, and stopped the enrolling that would mend it |
| [date-curve-outside-study](date-curve-outside-study.md) | A curve along a date had its points outside the study |
| [date-modifier-with-a-period-fails](date-modifier-with-a-period-fails.md) | A study with a date as a modifier and a period as a subgroup failed |
| [dated-check-folder-deleted](dated-check-folder-deleted.md) | A hospital's own `data/check-20240131` was deleted |
| [dates-among-fillers](dates-among-fillers.md) | A mostly blank date column was read as text |
| [dates-as-digits](dates-as-digits.md) | Dates held as 20240131 were subtracted as numbers |
| [days-ordered-as-letters](days-ordered-as-letters.md) | `>= 'day3'` dropped day14 |
| [decimal-codes-pass-as-measurement](decimal-codes-pass-as-measurement.md) | Codes such as 428.1 were fitted as a measurement |
| [decisions-turn-on-one-patient](decisions-turn-on-one-patient.md) | Decisions that left a site were exact tests of one patient |
| [declined-then-scored-as-planned](declined-then-scored-as-planned.md) | A site that declined or missed a planning round was scored as if it had been planned for |
| [derived-follow-up-refused](derived-follow-up-refused.md) | A sound series was refused for a derived column named `follow_up` |
| [difference-in-days-or-hours](difference-in-days-or-hours.md) | One formula gave hours at two sites and days at a third |
| [digest-differs-after-restore](digest-differs-after-restore.md) | A pending study's digest differed after a restore with a withdrawn site (no bug) |
| [digit-dates-in-least](digit-dates-in-least.md) | Dates held as 20240131 passed inside LEAST, and their refusal gave no cause |
| [digit-timestamps-pass](digit-timestamps-pass.md) | Timestamps held as 20240131083000 were subtracted as numbers |
| [disks-from-before-a-restore](disks-from-before-a-restore.md) | Disks that went back to before the last restore or upgrade told nobody |
| [divisors-left](divisors-left.md) | A cohort that left two patients let a formula show one of them |
| [doses-ordered-as-letters](doses-ordered-as-letters.md) | `dose >= '40mg'` took in 5mg |
| [dotless-icd10-site](dotless-icd10-site.md) | A site that wrote I509 for I50.9 had no events |
| [doubt-lost-with-its-folder](doubt-lost-with-its-folder.md) | A failed sync was forgotten at a restart, if the files' folder had been deleted before |
| [dry-run-counts-a-withdrawn-site](dry-run-counts-a-withdrawn-site.md) | A dry run published a site's counts after its withdrawal: fixed in 0.5.0 |
| [e-codes-escape-the-icd-check](e-codes-escape-the-icd-check.md) | A study of diabetes escaped the check on revisions of ICD |
| [empty-arm-reads-one-patient](empty-arm-reads-one-patient.md) | Whether an interval was widened for an empty arm turned on one patient |
| [empty-parts-take-minutes](empty-parts-take-minutes.md) | A folder with many empty parts took minutes to read |
| [empty-secret-used-silently](empty-secret-used-silently.md) | An empty `keys/pin-secret` was used without a word |
| [ended-study-shown-as-queued](ended-study-shown-as-queued.md) | A coordinator with a full disk showed a study as queued just as it ended |
| [era-notice-outlives-signer](era-notice-outlives-signer.md) | Disks from before a restore went unnoticed once the era's signer had gone |
| [everyone-has-an-event-first](everyone-has-an-event-first.md) | Follow-up was called short where nearly everyone had an event first |
| [export-short-of-memory](export-short-of-memory.md) | An export got 500, and not 503, when its coordinator was short of memory |
| [extract-date-lost-by-saving-again](extract-date-lost-by-saving-again.md) | Rows that were saved again along with a new mapping lost their stated date |
| [extract-date-lost-with-another-separator](extract-date-lost-with-another-separator.md) | Rows that were saved again with another separator and a new scale lost their stated date |
| [extract-date-returns-after-emptying](extract-date-returns-after-emptying.md) | A stale extract date came back once `data` was emptied |
| [extract-date-stale-after-new-path](extract-date-stale-after-new-path.md) | A stated extract date followed the path to new rows |
| [extract-date-with-new-mapping](extract-date-with-new-mapping.md) | A stated extract date outlasted new rows that came with a new mapping |
| [false-loss-sticks](false-loss-sticks.md) | An old home that had caught up went on saying that records were lost |
| [far-behind-on-a-slow-link](far-behind-on-a-slow-link.md) | A coordinator that was 4 MB behind never caught up over a slow link |
| [fence-cuts-long-stays](fence-cuts-long-stays.md) | The fixed fence cut rare long stays out of the estimate |
| [fence-cuts-small-divisors](fence-cuts-small-divisors.md) | The fence cut values that a small divisor made large |
| [fence-follows-the-calendar](fence-follows-the-calendar.md) | The noise on a stay followed the years of admissions |
| [few-new-codes-excuse-another-system](few-new-codes-excuse-another-system.md) | A few ICD-10 rows excused a site that still writes ICD-9 |
| [first-backup-brings-old-policy](first-backup-brings-old-policy.md) | A backup from before a site's first start brought back its first policy |
| [flag-allowances-left](flag-allowances-left.md) | Many idle rare flags widen the headline: still open, but no longer unexplained |
| [flag-beside-a-wait-refused](flag-beside-a-wait-refused.md) | `readmitted = 1 AND days_to_readmit <= 30` was refused where some were lost to follow-up |
| [flag-in-words-beside-a-date-refused](flag-in-words-beside-a-date-refused.md) | `readmitted = 'Y' AND back_on - left <= 30` was still refused |
| [flag-products-crowd-out-age](flag-products-crowd-out-age.md) | Products of two flags pushed age by level off the basis |
| [flag-proxies-at-small-sites](flag-proxies-at-small-sites.md) | Small sites were refused for weak proxies, though theirs were strong |
| [flags-widen-a-formula](flags-widen-a-formula.md) | Flags in an honest formula made it 47 to 4,700 times too wide |
| [flapping-coordinator-blocks-a-refusal](flapping-coordinator-blocks-a-refusal.md) | A coordinator that kept losing touch stopped a site's only machine from refusing |
| [floored-quotient-far-wider](floored-quotient-far-wider.md) | A quotient with the floor that the manual advises was 14 to 100,000 times too wide |
| [folder-copy-by-another-name](folder-copy-by-another-name.md) | A copy of a part was read as more patients |
| [folder-site-silently-skipped](folder-site-silently-skipped.md) | A hospital's folder was left out in silence |
| [forked-worker-outlives-its-test](forked-worker-outlives-its-test.md) | A test of the workers failed now and then |
| [formula-floor-got-round](formula-floor-got-round.md) | One more term let a formula show a patient again |
| [formula-skips-unknown-check](formula-skips-unknown-check.md) | A 9 for unknown counted as an event inside a sum |
| [found-forgets-a-withdrawal](found-forgets-a-withdrawal.md) | `coordinator found`, given by mistake before a restore, forgot a withdrawal |
| [fresh-start-exits-short-of-threads](fresh-start-exits-short-of-threads.md) | A coordinator that started afresh for want of memory then exited |
| [frozen-site-stays-removed](frozen-site-stays-removed.md) | A site that was removed while frozen never came back |
| [full-disk-litters-home](full-disk-litters-home.md) | A site on a full disk left an empty file in its home every 5 s |
| [gate-hides-no-convergence](gate-hides-no-convergence.md) | The gate hid that a fit did not converge |
| [grow-with-busy-peer-port](grow-with-busy-peer-port.md) | Growing stopped a lone coordinator whose next port was taken |
| [grow-with-closed-etcd-port](grow-with-closed-etcd-port.md) | A lone coordinator that grows with etcd's port closed takes no write: fixed in 0.5.0 |
| [header-above-many-levels-refused](header-above-many-levels-refused.md) | A true header with `race` and `payer` was taken for a patient's row |
| [header-of-words-alone-refused](header-of-words-alone-refused.md) | A table of words alone, headed `treated,died,sex`, is refused as having no header: a line of the dictionary now settles it |
| [header-with-figures-refused](header-with-figures-refused.md) | Sound headers beside columns of figures were refused: a line of the dictionary now settles it |
| [headerless-after-a-restart](headerless-after-a-restart.md) | A headerless table with UUIDs was published at the next restart |
| [headerless-table-of-words](headerless-table-of-words.md) | A table without its header still published its first patient |
| [held-studies-out-of-order](held-studies-out-of-order.md) | Held studies were listed out of order, and a test failed now and then |
| [heterogeneity-blind-to-stage](heterogeneity-blind-to-stage.md) | A modifier with a few numbers could only act in a line |
| [hidden-name-beside-another](hidden-name-beside-another.md) | `--hide-names` printed the variant `nocountyOrMercy` as "nocountyOrSite 2" |
| [hidden-name-run-together](hidden-name-run-together.md) | `--hide-names` left a variant called `nocounty` beside "Site 3" |
| [hidden-names-in-order](hidden-names-in-order.md) | `--hide-names` listed chosen sites in the order of their real names |
| [hidden-names-in-sentences](hidden-names-in-sentences.md) | `--hide-names` kept the real names' order in sentences |
| [hide-names-leaks](hide-names-leaks.md) | `--hide-names` printed hospitals' names, and dropped a subgroup |
| [horizon-overflows](horizon-overflows.md) | An absurd horizon failed only after the sites had worked |
| [hospital-trait-omits-every-site](hospital-trait-omits-every-site.md) | A modifier that is constant within each site was said to leave out every site |
| [hung-disk-holds-sites](hung-disk-holds-sites.md) | One coordinator's hung disk stalled every study |
| [identifier-of-unknown-name](identifier-of-unknown-name.md) | Rows that repeat a patient under an identifier of unknown name count as different patients |
| [idle-flags-that-go-with-age](idle-flags-that-go-with-age.md) | Idle flags that go with age made profiles 7 to 10 times as wide |
| [idle-flags-widen-a-continuous-outcome](idle-flags-widen-a-continuous-outcome.md) | Thirty idle flags made a continuous outcome's interval 10 to 12 times as wide |
| [idle-standby-keeps-a-study-waiting](idle-standby-keeps-a-study-waiting.md) | A standby that cannot answer keeps a study waiting for a lost table: open only while the standby is stuck |
| [infinite-budget-stops-site](infinite-budget-stops-site.md) | A policy with `budget = inf` stopped its site for good |
| [key-below-derived-is-dropped](key-below-derived-is-dropped.md) | A `cohort` written at the end of a study file was dropped |
| [killed-copy-fills-the-disk](killed-copy-fills-the-disk.md) | A copy left by a killed node kept its site stuck for ever |
| [known-neighbour-lets-a-divisor-aim](known-neighbour-lets-a-divisor-aim.md) | One study read a patient's flag off the standard error |
| [lacking-flag-commoner-there](lacking-flag-commoner-there.md) | A lacking flag that is far commoner at the site got next to no allowance |
| [lagging-standby-policy-lost](lagging-standby-policy-lost.md) | A restriction on a lagging standby was dropped, or replaced the other machine's |
| [late-coordinator-replays-removal](late-coordinator-replays-removal.md) | A coordinator that caught up late replayed a removal that had ended |
| [late-flag-of-zeros](late-flag-of-zeros.md) | A late site's new extract could have a flag of zeros |
| [late-large-site-skips-its-search](late-large-site-skips-its-search.md) | A large late site sought no terms of its own |
| [late-level-joins-first-level](late-level-joins-first-level.md) | A late site's level of a modifier joined the first level |
| [late-majority-lets-a-standby-refuse](late-majority-lets-a-standby-refuse.md) | After a restart of every coordinator, a standby failed a study that its main machine could finish |
| [late-pair-gets-two-versions](late-pair-gets-two-versions.md) | Late answers 2 s apart made two versions |
| [late-site-refused-for-being-late](late-site-refused-for-being-late.md) | A sound site was refused for having been away |
| [late-site-refuses-a-derived-count](late-site-refuses-a-derived-count.md) | A late site was refused for a derived covariate that was constant at the others |
| [late-sites-borrow-wrong-bridge](late-sites-borrow-wrong-bridge.md) | Late sites borrowed the bridges of sites unlike them |
| [late-sites-lose-the-vote-on-units](late-sites-lose-the-vote-on-units.md) | The one site that answered set the network's units |
| [late-third-site-leans-the-other-way](late-third-site-leans-the-other-way.md) | A sound site was refused for swapped arms, but only when it was late |
| [later-bmi-far-wider](later-bmi-far-wider.md) | A later body mass index, adjusted for the first, was 4 to 9 times too wide |
| [later-sighting-is-lost](later-sighting-is-lost.md) | A site's latest heartbeat could be lost between coordinators |
| [latest-disks-stop-again](latest-disks-stop-again.md) | Putting the latest disks back stopped the network again, if anyone had read from the old ones |
| [leak-check-reads-one-patient](leak-check-reads-one-patient.md) | The checks for a leaked outcome and for other units turned on one patient |
| [ledger-in-a-sites-home](ledger-in-a-sites-home.md) | `coordinator restore` accepted a site's or an analyst's home |
| [left-joined-code-taken-for-missing](left-joined-code-taken-for-missing.md) | A code that a left join leaves blank made most outcomes missing |
| [left-joined-number-taken-for-missing](left-joined-number-taken-for-missing.md) | A number that a left join leaves blank made most outcomes missing |
| [level-far-wider-than-its-subgroup](level-far-wider-than-its-subgroup.md) | A modifier's level was many times as wide as the same subgroup |
| [level-that-every-site-hides](level-that-every-site-hides.md) | A level that every site withholds counted in the reference level, with no allowance |
| [like-refusal-without-cause](like-refusal-without-cause.md) | A refusal under `LIKE` named no column or cause |
| [linear-fit-misled-by-its-curvature](linear-fit-misled-by-its-curvature.md) | A plain study of a cost or a lab failed with "did not converge" |
| [listing-stays-503](listing-stays-503.md) | A coordinator answered 503 to listings long after it had been short of threads |
| [log-of-one-study-hides-a-gap](log-of-one-study-hides-a-gap.md) | `site log --study` did not say that the log had lost lines |
| [logarithm-cut-in-a-cohort](logarithm-cut-in-a-cohort.md) | A logarithm lost its rare far values if other patients had zero |
| [lone-home-ignores-members-list](lone-home-ignores-members-list.md) | A home from before the growth took writes from a member who had seen the growth |
| [long-chain-overflows-the-stack](long-chain-overflows-the-stack.md) | An outcome at the end of a long chain of derived columns failed |
| [long-codes-share-a-label](long-codes-share-a-label.md) | Two long codes had one label |
| [long-sum-in-a-cohort-slow](long-sum-in-a-cohort-slow.md) | A weighted sum of 200 columns in a cohort took 125 s |
| [lost-database-loses-pinned-table](lost-database-loses-pinned-table.md) | A site that lost its database deleted a table that a study needed |
| [lost-record-resets-budgets](lost-record-resets-budgets.md) | Losing a site's record gave every analyst a new budget |
| [low-risk-site-of-two-refused](low-risk-site-of-two-refused.md) | A sound site of two was refused for a constant outcome |
| [manifest-bit-flips](manifest-bit-flips.md) | A flipped bit in a snapshot's manifest was thought to go unnoticed |
| [many-wide-sites-jam-a-slow-link](many-wide-sites-jam-a-slow-link.md) | Twenty wide tables that registered together still stopped the network |
| [masked-chart-displaces-the-patient](masked-chart-displaces-the-patient.md) | `hashed_mrn` was taken for the patient, beside `pid` |
| [masked-patient-loses-to-record](masked-patient-loses-to-record.md) | An admission's `record_id` was taken for the patient, beside `hashed_patient_id` |
| [measured-time-refused](measured-time-refused.md) | A measured time that was missing for a fifth of patients failed the study |
| [memory-keeps-rising](memory-keeps-rising.md) | A coordinator's memory was still rising after 4,000 studies |
| [memory-shortage-fails-studies](memory-shortage-fails-studies.md) | A short shortage of a machine's memory failed studies for good, or left them pending |
| [mirror-allowance-left](mirror-allowance-left.md) | What four fixes cost in width: partly open |
| [mirror-widens-subgroups](mirror-widens-subgroups.md) | A sound site that looked mirrored made subgroups five times as wide |
| [mirrored-site-passes](mirrored-site-passes.md) | A site with the opposite effect by miscoding went into the headline |
| [miscodings-that-pass](miscodings-that-pass.md) | Miscodings that pass, and what is left to try |
| [misread-snapshots](misread-snapshots.md) | An old snapshot would have gone on serving misread rows |
| [missing-outcomes-turn-the-vote](missing-outcomes-turn-the-vote.md) | A third site's missing outcomes had the sound site set aside as reversed |
| [missing-with-an-exponent](missing-with-an-exponent.md) | `missing = ["1e30"]` left that number in |
| [modifier-numbered-from-one](modifier-numbered-from-one.md) | A site that coded a modifier 1 and 2 had its "no" patients counted as "yes" |
| [modifier-on-another-scale](modifier-on-another-scale.md) | A sound site with far higher values of a modifier shifted its curve |
| [more-formats-dropped](more-formats-dropped.md) | `run` still left out tables in four forms, and stopped at `Thumbs.db` |
| [named-formula-moves-threshold](named-formula-moves-threshold.md) | Naming part of a formula moved a threshold |
| [nameless-backup-is-accepted](nameless-backup-is-accepted.md) | Another network's backup from 0.1.0 or 0.2.0 was accepted |
| [names-of-030-told-by-date](names-of-030-told-by-date.md) | A coordinator that 0.3.0 added is told from a removed one only by date (open) |
| [narrow-cohort-hides-blank-times](narrow-cohort-hides-blank-times.md) | A narrow cohort hid times that were blank for deaths |
| [natural-limit-taken-for-a-reversed-event](natural-limit-taken-for-a-reversed-event.md) | Weeks to delivery were refused as a reversed event: a line of the dictionary now settles it |
| [nested-flags-at-small-sites](nested-flags-at-small-sites.md) | Nested flags made profiles at small sites several times as wide |
| [nested-flags-ruin-profiles](nested-flags-ruin-profiles.md) | Nested or exclusive flags made profiles 6 to 15 times as wide |
| [new-authority-refuses-readmitted](new-authority-refuses-readmitted.md) | A new authority's certificates were refused for anyone who had ever been revoked |
| [newcomer-folder-after-new-authority](newcomer-folder-after-new-authority.md) | Under a new authority, a newcomer with another network's folder stopped a lone coordinator |
| [newcomer-folder-stops-lone](newcomer-folder-stops-lone.md) | A newcomer with another network's folder stopped a lone coordinator |
| [no-censoring-taken-for-a-filler](no-censoring-taken-for-a-filler.md) | A survival study refused a site that had no censoring |
| [nobody-has-the-flag](nobody-has-the-flag.md) | Sites at which truly nobody has a flag were set aside by chance |
| [nodes-exit-when-short-of-threads](nodes-exit-when-short-of-threads.md) | A site or a coordinator exited when its machine was short of threads or files |
| [noisy-level-shrunk-away](noisy-level-shrunk-away.md) | A noisy level's large effect was shrunk away |
| [noisy-patients-at-one-site](noisy-patients-at-one-site.md) | Intervals were too narrow for noisy patients who are mostly at one site |
| [odd-level-pulled-in](odd-level-pulled-in.md) | One odd level among many alike was pulled towards them |
| [old-authority-copy-and-reused-name](old-authority-copy-and-reused-name.md) | An old copy of the authority signed certificates that a coordinator could not use |
| [old-bundles-predict-other-bits](old-bundles-predict-other-bits.md) | `predict` gave other last digits than 0.3.0 for that release's bundles |
| [old-disk-brings-old-policy](old-disk-brings-old-policy.md) | A site's old disk brought back its old policy |
| [old-disk-undoes-second-withdrawal](old-disk-undoes-second-withdrawal.md) | An old disk undid a second withdrawal |
| [old-disks-lose-silently](old-disks-lose-silently.md) | With most disks old, estimates vanished and revocations lapsed without a word |
| [old-home-ignores-readmitted-peers](old-home-ignores-readmitted-peers.md) | A copied old home refused its peers' list, and served alone |
| [old-study-beyond-a-new-limit](old-study-beyond-a-new-limit.md) | A study of 0.3.0 with over 200 brackets failed its audit, and stopped small sites |
| [old-withdrawal-enters-new-network](old-withdrawal-enters-new-network.md) | A new network inherited a withdrawal from its coordinator's home |
| [older-site-excused-for-fewer-events](older-site-excused-for-fewer-events.md) | Older patients excused a site that missed most events |
| [one-long-follow-up-excuses-a-filler](one-long-follow-up-excuses-a-filler.md) | A survival event of all 1s passed if any one site seldom censored |
| [ones-at-half-the-sites](ones-at-half-the-sites.md) | An outcome of all 1s passed at one site of two |
| [only-patient-with-a-flag](only-patient-with-a-flag.md) | The noise showed whether a site had its one patient with a rare flag |
| [operator-misses-own-grow](operator-misses-own-grow.md) | The operator's home did not learn of its own `grow` |
| [ordinary-quotient-far-wider](ordinary-quotient-far-wider.md) | An outcome with a sum, root or absolute value in a quotient was 7 to 48 times too wide |
| [other-history-forgets-a-withdrawal](other-history-forgets-a-withdrawal.md) | A backup from an abandoned history forgot a withdrawal |
| [other-units-excuse-a-shifted-arm](other-units-excuse-a-shifted-arm.md) | A modifier in other units excused a shifted arm, and the interval missed |
| [other-units-excuse-swapped-arms](other-units-excuse-swapped-arms.md) | A modifier in other units excused swapped arms |
| [outage-taken-for-a-withdrawal](outage-taken-for-a-withdrawal.md) | With a standby that had missed a rejoining, every outage counted as a withdrawal |
| [outcome-flag-of-ones](outcome-flag-of-ones.md) | A `survived` that was 1 for everyone passed |
| [outcome-part-in-the-cohort](outcome-part-in-the-cohort.md) | An outcome that repeated a criterion of its cohort was refused for blanks |
| [outdated-site-undoes-removal](outdated-site-undoes-removal.md) | `network remove` of a site that ran 0.3.0 was undone within seconds |
| [outside-check-of-unlike-sites](outside-check-of-unlike-sites.md) | The outside check had only sites that were coded alike |
| [outvoted-site-returns](outvoted-site-returns.md) | A site that was set aside as reversed came back in a later version: fixed in 0.5.0 |
| [own-files-named-check](own-files-named-check.md) | A hospital's own `check-ups` folder was deleted |
| [pair-of-flags-that-go-with-age](pair-of-flags-that-go-with-age.md) | Two flags that go with age missed their joint effect in younger patients |
| [patient-hidden-behind-others](patient-hidden-behind-others.md) | The budget let a patient be hidden behind others who never have the value |
| [patient-hidden-by-a-formula-or-list](patient-hidden-by-a-formula-or-list.md) | A formula or a list hid a patient from the budget among others who never have the value |
| [patient-hidden-in-a-band](patient-hidden-in-a-band.md) | A formula hid a patient from the budget among a band of others who never have the value |
| [payer-mix-excuses-miscount](payer-mix-excuses-miscount.md) | Another mix of payers excused a site that miscounts the outcome |
| [peer-port-stops-accepting](peer-port-stops-accepting.md) | A moment's shortage of memory at one coordinator could later stop all three |
| [pin-outlives-a-restore](pin-outlives-a-restore.md) | A new study under a lost study's key was answered from a replaced table: fixed in 0.5.0 |
| [pin-tests-a-guess](pin-tests-a-guess.md) | The pin let a guess at the table be tested |
| [planners-loss-turns-the-vote](planners-loss-turns-the-vote.md) | The planning sites' missing outcomes had the sound one set aside |
| [planning-again-loses-the-answer](planning-again-loses-the-answer.md) | Planning again made a study wait or fail, though its answers were all in |
| [policy-not-kept-while-out](policy-not-kept-while-out.md) | A policy that changed while a site was out of the network was not kept |
| [policy-not-kept-without-table](policy-not-kept-without-table.md) | A policy that changed while the table was out of reach was not kept |
| [policy-of-a-site-that-left-under-030](policy-of-a-site-that-left-under-030.md) | A site that withdrew under 0.3.0 never had its policy kept |
| [policy-without-table-lost-by-restore](policy-without-table-lost-by-restore.md) | A restore lost a policy that was kept without the table |
| [postcode-000-removes-every-curve](postcode-000-removes-every-curve.md) | The postcode 000 removed every curve again |
| [postcodes-remove-every-curve](postcodes-remove-every-curve.md) | A modifier of postcodes removed every curve, with a false cause |
| [postgres-nested-comment](postgres-nested-comment.md) | A nested comment after a query's semicolon stopped a site |
| [postgres-new-code-refused](postgres-new-code-refused.md) | A code that a reload has just brought is refused for up to an hour: still open |
| [predict-derived-source-unchecked](predict-derived-source-unchecked.md) | `predict` worked out a derived modifier from a value that no patient had |
| [predict-for-excluded-children](predict-for-excluded-children.md) | `predict` gave an effect for children whom the cohort left out |
| [predict-header-like-its-values](predict-header-like-its-values.md) | `predict` refused a file whose columns are named after their values |
| [predict-refuses-own-levels](predict-refuses-own-levels.md) | `predict` refused the study's own levels, and columns that it does not use |
| [predict-subgroup-many-codes](predict-subgroup-many-codes.md) | `predict` gave no effect to patients with a rare code, or a later date, in a subgroup's column |
| [predict-subgroup-unseen-value](predict-subgroup-unseen-value.md) | A profile with an unseen value in a subgroup's column was taken to be outside it |
| [predict-true-false](predict-true-false.md) | `predict` read True as not '1' |
| [predict-yes-under-a-digit](predict-yes-under-a-digit.md) | `predict` gave a profile of "yes" the effect of no |
| [product-of-two-flags](product-of-two-flags.md) | An effect that needs two flags at once was off the basis |
| [profile-allowance-spread-evenly](profile-allowance-spread-evenly.md) | A profile's allowance for never-treated patients was spread over everyone |
| [profile-at-a-site-depends-on-neighbours](profile-at-a-site-depends-on-neighbours.md) | A profile's last bits at one site depended on the other profiles |
| [profile-at-a-site-had-the-networks-mix](profile-at-a-site-had-the-networks-mix.md) | `predict --site` was for the network's share of a subgroup |
| [profile-at-a-site-with-nobody-in-a-subgroup](profile-at-a-site-with-nobody-in-a-subgroup.md) | `predict --site` gave a subgroup's effect to a site that has nobody in it |
| [profile-at-site-lacking-modifier](profile-at-site-lacking-modifier.md) | `predict --site` was (-1, 1) at a site that lacks a modifier |
| [profile-at-site-withheld-subgroup](profile-at-site-withheld-subgroup.md) | `predict --site` lost the effect of a subgroup that the site withholds |
| [profile-depends-on-its-neighbours](profile-depends-on-its-neighbours.md) | A profile's last bit depended on the other profiles in the file |
| [profiles-and-sites-under-cover](profiles-and-sites-under-cover.md) | Profiles, `borrowed` and `whole_network` can cover too seldom |
| [promise-check-and-noisy-refusals](promise-check-and-noisy-refusals.md) | The promise check failed on a rule that noise had made unprovable |
| [punctuation-slip-in-list](punctuation-slip-in-list.md) | A list's member with other punctuation or word order dropped its patients |
| [query-keys-ignored](query-keys-ignored.md) | `?dry_run=true` queued a real study |
| [quotient-of-several-terms-far-wider](quotient-of-several-terms-far-wider.md) | Ordinary quotients of several terms are 25 to 1,250 times too wide: fixed in 0.5.0 |
| [range-end-reads-one-patient](range-end-reads-one-patient.md) | A function around a polynomial made the noise show one patient |
| [rare-flags-both-ways](rare-flags-both-ways.md) | Rare flags that point both ways: allowed for, but not adjusted for |
| [rare-part-of-an-outcome](rare-part-of-an-outcome.md) | An outcome with a rare part passed the check on deciding blanks |
| [rare-sign-taken-for-a-slip](rare-sign-taken-for-a-slip.md) | A rare `ER-/PR+` or `AB negative` in a list was refused as a misspelling |
| [rare-stage-taken-for-a-slip](rare-stage-taken-for-a-slip.md) | A rare stage in a list was refused as a misspelling |
| [rare-surcharge-far-wider](rare-surcharge-far-wider.md) | A surcharge that eight patients had made a formula up to 630 times too wide |
| [rare-treatment-false-empty-arm](rare-treatment-false-empty-arm.md) | A rare treatment is now and then said to have an empty arm: traced, and not mended |
| [rare-word-makes-a-header](rare-word-makes-a-header.md) | A first patient's rare word made their row a header |
| [read-only-authority-revokes-nothing](read-only-authority-revokes-nothing.md) | An authority that could not be written revoked nobody after the first |
| [reading-fixes-that-broke](reading-fixes-that-broke.md) | What the fixes to reading broke |
| [reenrolled-site-shows-as-revoked](reenrolled-site-shows-as-revoked.md) | After a restore, a site that had enrolled again showed as revoked |
| [refused-site-is-waited-for](refused-site-is-waited-for.md) | A study waited for a site that had already refused |
| [registered-twice](registered-twice.md) | A new table could be registered twice, and a test failed now and then |
| [registration-shows-one-patient](registration-shows-one-patient.md) | A registration showed whether one patient had a value |
| [rehabilitation-hospital-refused](rehabilitation-hospital-refused.md) | A hospital with stays four times as long was refused for other units |
| [rejection-after-sending](rejection-after-sending.md) | `site reject` said "Declined" of a study that had published |
| [rejoin-after-removal](rejoin-after-removal.md) | `site rejoin` did nothing for a removed site |
| [rejoin-at-once-is-swallowed](rejoin-at-once-is-swallowed.md) | A rejoining within a second of a removal is swallowed: fixed in 0.5.0 |
| [release-log-loses-its-end](release-log-loses-its-end.md) | The release log could lose its end unnoticed |
| [remedy-was-a-placeholder](remedy-was-a-placeholder.md) | A refusal ended in `{_remedy(column)}` |
| [removal-after-outage-undone](removal-after-outage-undone.md) | A removal just after an outage was undone |
| [removal-during-a-write](removal-during-a-write.md) | A site that was removed while a version was being written was still in it |
| [removal-lost-by-second-restore](removal-lost-by-second-restore.md) | A second restore, of a later backup, undid a site's removal |
| [removal-not-witnessed](removal-not-witnessed.md) | A removed site came back with no restart, in three ways |
| [removed-clock-still-counts](removed-clock-still-counts.md) | A removed coordinator's clock stayed in the network's calendar |
| [removed-coordinator-keeps-access](removed-coordinator-keeps-access.md) | A removed coordinator's key could still read and write the ledger |
| [removed-newcomers-denial-lost](removed-newcomers-denial-lost.md) | A restore loses the denial of a site that joined after the backup and was removed: fixed in 0.5.0 |
| [removed-running-site-returns](removed-running-site-returns.md) | `network remove` reported success for a site that rejoined at once |
| [renewal-accepted-after-move](renewal-accepted-after-move.md) | A renewal that was accepted after a move cut a coordinator off |
| [renewal-keeps-dead-port](renewal-keeps-dead-port.md) | A renewal kept a local network's old port |
| [renewal-overwrites-proxy](renewal-overwrites-proxy.md) | A renewal overwrote the address of a proxy |
| [renewal-passes-for-newcomer](renewal-passes-for-newcomer.md) | A removed coordinator's renewal passed for a newcomer's |
| [renewal-readmits-removed-coordinator](renewal-readmits-removed-coordinator.md) | An old copy of the authority let a removed coordinator back in |
| [renewed-twice-cannot-move](renewed-twice-cannot-move.md) | A coordinator that had asked twice for a renewal could not move |
| [repeated-column-passes-for-a-sum](repeated-column-passes-for-a-sum.md) | A flag that was added 30 times passed for a plain sum |
| [replaced-at-same-address](replaced-at-same-address.md) | A member who was away refused new coordinators at the old addresses |
| [replaced-site-has-sicker-patients](replaced-site-has-sicker-patients.md) | A discordant site was replaced as if its patients were no sicker |
| [replaced-under-030-locks-out](replaced-under-030-locks-out.md) | A member who was away was locked out if 0.3.0 had replaced every coordinator |
| [replan-forgets-absent-cohort](replan-forgets-absent-cohort.md) | Planning again forgot the cohort of a site that had since dropped out |
| [restore-before-joining-forgets-withdrawal](restore-before-joining-forgets-withdrawal.md) | A restore from before a site joined forgot its withdrawal |
| [restore-lets-standby-undo-rejoining](restore-lets-standby-undo-rejoining.md) | After a restore, a standby's old withdrawal undid a rejoining |
| [restore-loses-two-withdrawals](restore-loses-two-withdrawals.md) | After a restore that lost two withdrawals, a standby's repeat of the first counted again |
| [restore-loses-withdrawn-sites-policy](restore-loses-withdrawn-sites-policy.md) | A restore lost a policy that had changed while its site was withdrawn |
| [restore-readmits-removed-site](restore-readmits-removed-site.md) | A backup from before a removed site had joined let it back in |
| [restore-undoes-rejoining-on-another-machine](restore-undoes-rejoining-on-another-machine.md) | A restore undid a rejoining on a machine that had missed the withdrawal |
| [restricted-mean-with-a-lacking-covariate](restricted-mean-with-a-lacking-covariate.md) | The restricted mean missed where a lacking covariate confounds the competing event |
| [restriction-on-restored-machine](restriction-on-restored-machine.md) | A restriction written on a restored machine was never kept by the network |
| [reused-name-admits-old-keys](reused-name-admits-old-keys.md) | Using a removed coordinator's name again admitted its old keys |
| [reversed-outcome-shows-in-its-rate](reversed-outcome-shows-in-its-rate.md) | A reversed outcome that nothing predicts passed, though its rate showed it |
| [reversed-planner-stays-in](reversed-planner-stays-in.md) | A site with a reversed outcome stayed in if it had planned the study with one other |
| [reversed-site-in-the-arms](reversed-site-in-the-arms.md) | A site that may be reversed still counted as it was in the arms' risks |
| [revoke-with-old-authority](revoke-with-old-authority.md) | Revoking with another network's authority reported success |
| [revoked-analysts-held-study](revoked-analysts-held-study.md) | A revoked analyst's held study is answered once it is approved: no bug |
| [revoked-pending-key-loops](revoked-pending-key-loops.md) | A member who was revoked before accepting a grant could not enrol again |
| [rule-among-dozens-of-covariates](rule-among-dozens-of-covariates.md) | A rule at tiny sites was missed among dozens of covariates |
| [sas-zeros-in-last-page](sas-zeros-in-last-page.md) | The zeros in a SAS file's last page became patients |
| [scale-ignored-under-text](scale-ignored-under-text.md) | A `scale` was ignored for a column under `text` |
| [scale-moves-single-precision](scale-moves-single-precision.md) | `scale` moved 32-bit values off their thresholds |
| [search-fits-noisy-patients](search-fits-noisy-patients.md) | The search for terms fitted the noise in costly patients |
| [second-far-patient-sets-the-width](second-far-patient-sets-the-width.md) | A second far patient at a site sets the width: fixed in 0.5.0 |
| [second-plan-drops-a-sound-site](second-plan-drops-a-sound-site.md) | A variant's second plan dropped a site that only the main study could not use |
| [second-plan-forgets-a-fault](second-plan-forgets-a-fault.md) | A fault that a second plan found midway was forgotten |
| [second-restore-loses-withdrawn-denial](second-restore-loses-withdrawn-denial.md) | A second restore lost a withdrawn hospital's denial |
| [seconds-have-no-noise](seconds-have-no-noise.md) | The seconds that a site reported had no noise |
| [seeded-newcomers-overrule-voters](seeded-newcomers-overrule-voters.md) | Newcomers that were given a backup went on without the voters that they replaced |
| [series-held-by-refusals](series-held-by-refusals.md) | An honest series on a rare disease was held by a site that only refused |
| [series-held-for-a-shared-column](series-held-for-a-shared-column.md) | The budget held an honest series whose outcome read a column of its cohorts |
| [settings-path-counts-site-twice](settings-path-counts-site-twice.md) | A table that a settings file named became two sites |
| [setup-overlooks-micromamba](setup-overlooks-micromamba.md) | `setup.sh` used conda-forge's etcd only if three installers were all present |
| [sex-zeros-trusted](sex-zeros-trusted.md) | A sex filled with zeros was trusted in a cohort of both sexes |
| [share-just-over-the-rule](share-just-over-the-rule.md) | A study whose true share is just over its rule fails |
| [shift-hidden-by-unknown](shift-hidden-by-unknown.md) | A code for unknown let a site's women be taken for men |
| [shifted-divisor-far-wider](shifted-divisor-far-wider.md) | A divisor less a constant made an honest outcome 30 to 10,000 times too wide |
| [shifted-numerator-far-wider](shifted-numerator-far-wider.md) | A quotient with constants above and below was up to 14,000 times too wide |
| [shrink-cannot-be-given-again](shrink-cannot-be-given-again.md) | A `shrink` that called off a growth could not be given again |
| [shrink-ends-before-the-home-knows](shrink-ends-before-the-home-knows.md) | A restore just after `shrink` waited for a coordinator that had left |
| [site-leaves-while-study-is-checked](site-leaves-while-study-is-checked.md) | A study published without a required site that withdrew as it was submitted |
| [site-level-modifier-blows-up-variance](site-level-modifier-blows-up-variance.md) | A modifier whose values belong to sites made every curve many times as wide |
| [site-midway-between-code-systems](site-midway-between-code-systems.md) | A site that changed from ICD-9 to ICD-10 lost its earlier events |
| [site-passes-memory-limit-before-declining](site-passes-memory-limit-before-declining.md) | A site passed its memory limit before it declined |
| [skewed-confounders](skewed-confounders.md) | Very skewed confounders left several standard errors of bias |
| [slip-in-a-short-word](slip-in-a-short-word.md) | `died at hospital` passed in a list, for `died in hospital` |
| [slips-in-lists-again](slips-in-lists-again.md) | 'stageIII' passed in a list, and a rare 'ER-/PR+' was refused |
| [slow-and-absent-sites](slow-and-absent-sites.md) | Three recorded waits and differences, judged against the promises: not changed |
| [slow-backup-fails](slow-backup-fails.md) | A slow backup of a busy coordinator always failed |
| [slow-clock-admits-expired](slow-clock-admits-expired.md) | A coordinator with a slow clock admitted an expired certificate |
| [slow-etcd-leader](slow-etcd-leader.md) | A slow link to etcd's leader stops all writes for seconds: still open |
| [slow-query-holds-the-site](slow-query-holds-the-site.md) | A slow PostgreSQL query held up every study at its site |
| [small-divisor-cut-in-a-cohort](small-divisor-cut-in-a-cohort.md) | A quotient lost its rare large values if other patients' divisor was zero |
| [small-site-without-the-rare-harm](small-site-without-the-rare-harm.md) | Small sites missed a rare large harm, in narrow intervals |
| [small-sites-rule-unsearched](small-sites-rule-unsearched.md) | Confounding that only the small sites have was not adjusted for |
| [sound-header-taken-for-a-row](sound-header-taken-for-a-row.md) | A sound header was taken for a patient's row |
| [sound-large-site-called-reversed](sound-large-site-called-reversed.md) | A sound large site was now and then called reversed |
| [sound-values-of-a-miscoding](sound-values-of-a-miscoding.md) | Three sound hospitals have just the values of a miscoding: a line of the dictionary now settles it |
| [span-beside-a-column](span-beside-a-column.md) | A span of dates beside another column had a very wide interval |
| [squares-show-an-extreme-patient](squares-show-an-extreme-patient.md) | The new sums of squares showed an extreme patient's rare flag |
| [standby-charges-the-most](standby-charges-the-most.md) | A standby holds studies that the other machine would answer: open only after it takes over |
| [standby-erases-kept-policy](standby-erases-kept-policy.md) | A standby with keys of its own erased the kept policy |
| [standby-has-own-budget](standby-has-own-budget.md) | A running standby had a budget of its own |
| [standby-keeps-old-registration](standby-keeps-old-registration.md) | A standby that had gone, or a third restore, left a site's old registration standing |
| [standby-never-looks-again](standby-never-looks-again.md) | A standby never looked again for a study's table |
| [standby-refuses-after-refresh](standby-refuses-after-refresh.md) | A standby that lacked a study's table failed a study that the main machine could answer |
| [standby-undoes-rejoining](standby-undoes-rejoining.md) | A running standby undid `site rejoin` |
| [stata-excel-times](stata-excel-times.md) | Stata's times of day in 1899 were read as dates |
| [step-allowed-for-in-a-flag](step-allowed-for-in-a-flag.md) | The allowance for a step widened a flag's barred level 1.7 times |
| [stop-lost-while-tidying](stop-lost-while-tidying.md) | A site could ignore SIGTERM that came just as it was told to tidy |
| [stopped-site-returns-with-a-restore](stopped-site-returns-with-a-restore.md) | A site that had withdrawn and stopped was a member again after a restore |
| [stored-series-keeps-its-label](stored-series-keeps-its-label.md) | The changelog said that a stored series no longer shows a wrong label: fixed in 0.5.0 |
| [stripped-codes-beside-a-dash](stripped-codes-beside-a-dash.md) | One dash hid a column's lost zeros |
| [stripped-codes-beside-v-codes](stripped-codes-beside-v-codes.md) | Codes that had lost their zeros were missed if the column also had a V code |
| [stuck-standby-hides-sound-machine](stuck-standby-hides-sound-machine.md) | A stuck standby made rounds go on without a sound main machine |
| [subgroup-interval-too-narrow](subgroup-interval-too-narrow.md) | A subgroup's interval was too narrow where its patients vary more than others |
| [subgroup-that-is-nearly-everyone](subgroup-that-is-nearly-everyone.md) | A subgroup that is nearly everyone allowed nothing for the few outside it |
| [submission-ignores-keys](submission-ignores-keys.md) | The HTTP API ignored unknown keys beside a study |
| [sudo-withdrawal-never-told](sudo-withdrawal-never-told.md) | After `sudo fedeffect site withdraw`, the network was never told |
| [survival-filler-passes](survival-filler-passes.md) | An event of all ones passed in a survival study |
| [swapped-letters-in-a-list](swapped-letters-in-a-list.md) | `IN ('north', 'esat')` was published on half of its cohort |
| [swapped-rare-drug-late](swapped-rare-drug-late.md) | Swapped arms passed at a late third site when the drug was rare |
| [table-in-other-format-dropped](table-in-other-format-dropped.md) | `run` left out a hospital whose table had an unlisted format |
| [table-one-campaign-is-free](table-one-campaign-is-free.md) | A campaign through Table 1 was free at a large site |
| [tail-gives-a-huge-weight](tail-gives-a-huge-weight.md) | A patient far out in a lab's tail could double the width |
| [tail-shrunk-at-small-sites](tail-shrunk-at-small-sites.md) | A skewed confounder's tail was not adjusted for at small sites |
| [text-digits-skip-checks](text-digits-skip-checks.md) | Numerals held as text skipped the checks on numbers |
| [text-flag-or-blank-counts-as-empty](text-flag-or-blank-counts-as-empty.md) | A site whose flag was Y or blank counted as having no patients |
| [text-setting-respells-codes](text-setting-respells-codes.md) | `text` respelt codes that were stored as numbers |
| [text-times-ordered-as-letters](text-times-ordered-as-letters.md) | Times of day held as text were compared letter by letter |
| [time-blank-for-deaths](time-blank-for-deaths.md) | A time that was blank for every death passed |
| [tiny-change-is-not-adjusted](tiny-change-is-not-adjusted.md) | A covariate that was tiny on the network's scale was not adjusted for |
| [titres-set-aside](titres-set-aside.md) | Titres were set aside as dates |
| [traceback-at-a-stop](traceback-at-a-stop.md) | A loaded coordinator logged "Unhandled exception" as it stopped |
| [tracebacks-on-odd-input](tracebacks-on-odd-input.md) | Odd input gave tracebacks |
| [transfer-the-other-way-taken-for-a-slip](transfer-the-other-way-taken-for-a-slip.md) | A rare `ward to icu` was refused as a slip for `icu to ward` |
| [true-minus-one-refused](true-minus-one-refused.md) | A true -1 was refused as a code for unknown, whatever the study said |
| [two-opposed-sites-judge-a-third](two-opposed-sites-judge-a-third.md) | A sound late site was refused by the model of a sound site and a reversed one |
| [two-restores-replay-a-removal](two-restores-replay-a-removal.md) | Two restores replayed a removal that the site had returned from |
| [u-shaped-confounder-at-small-sites](u-shaped-confounder-at-small-sites.md) | A confounder that is high at both ends, at small sites only, was missed |
| [uneven-variance](uneven-variance.md) | Curves and profiles took one variance for all patients |
| [unseen-pairs-of-flags](unseen-pairs-of-flags.md) | Profiles missed the joint effect of two flags that the sums cannot show |
| [unspent-rejoining-undoes-withdrawal](unspent-rejoining-undoes-withdrawal.md) | A standby's unspent rejoining undid a later withdrawal |
| [unstamped-withdrawal-blocks-a-rejoining](unstamped-withdrawal-blocks-a-rejoining.md) | A standby undoes every rejoining after a withdrawal made under 0.3.0: fixed in 0.5.0 |
| [unstarted-standby-undoes-relaxing](unstarted-standby-undoes-relaxing.md) | A standby that had never run undid a relaxing |
| [up-after-unfinished-shrink](up-after-unfinished-shrink.md) | `up` could not start after a shrink was cut short |
| [up-founds-newcomers-over-backup](up-founds-newcomers-over-backup.md) | `up` founded added coordinators, and they outvoted a restored backup |
| [upgrade-charges-twice](upgrade-charges-twice.md) | An upgrade charged recent studies to the budget a second time |
| [upgrade-dates-old-rows-as-new](upgrade-dates-old-rows-as-new.md) | A study that an upgrade restarted gave old rows a new date |
| [variant-forgets-a-fault](variant-forgets-a-fault.md) | A variant's second plan forgot a reversed outcome |
| [variant-ignores-a-site-the-main-study-lacks](variant-ignores-a-site-the-main-study-lacks.md) | A site that only a variant could use kept its own confounding |
| [variant-misspelt-derived](variant-misspelt-derived.md) | A variant's misspelt derived column was dropped |
| [variant-planned-on-other-sites](variant-planned-on-other-sites.md) | A variant took models that were planned on another set of sites |
| [variant-redefines-a-column-above](variant-redefines-a-column-above.md) | A variant could still replace another outcome, from one column higher |
| [variant-redefines-another-outcome](variant-redefines-another-outcome.md) | A variant overwrote another outcome's definition |
| [variant-report-shows-name](variant-report-shows-name.md) | A variant's own report with `--hide-names` was headed "nomgh" |
| [variant-takes-models-of-an-old-extract](variant-takes-models-of-an-old-extract.md) | A variant was scored with models made on a site's previous extract |
| [variant-uses-a-declined-sites-models](variant-uses-a-declined-sites-models.md) | A variant took models that were fitted with a site that had since declined |
| [wait-gives-up-in-a-rolling-restart](wait-gives-up-in-a-rolling-restart.md) | `client.wait` gave up while coordinators were restarted in turn |
| [wait-gives-up-in-repeated-restarts](wait-gives-up-in-repeated-restarts.md) | `client.wait` gives up in rolling restarts that follow each other: fixed in 0.5.0 |
| [wide-registrations-jam-etcd](wide-registrations-jam-etcd.md) | Wide tables that registered together stopped the whole network |
| [withdraw-blocked-by-own-files](withdraw-blocked-by-own-files.md) | A fault in a site's own files stopped its withdrawal |
| [withdrawal-deletes-own-table](withdrawal-deletes-own-table.md) | `site withdraw` deleted a hospital's own extract |
| [withdrawal-on-a-full-disk](withdrawal-on-a-full-disk.md) | A hospital could not withdraw while its disk was full |
| [withdrawal-stops-at-a-link](withdrawal-stops-at-a-link.md) | `site withdraw` left the copies where a folder was a link |
| [withdrawn-disk-stalls-studies](withdrawn-disk-stalls-studies.md) | Studies wait for a site whose disk is from while it was withdrawn: fixed in 0.5.0 |
| [withdrawn-old-disk-registers](withdrawn-old-disk-registers.md) | A withdrawn site's old disk registered a new extract |
| [withdrawn-site-said-to-be-awaited](withdrawn-site-said-to-be-awaited.md) | A pending study said that it waited for a site that had withdrawn |
| [withdrawn-standby-keeps-lifted-denial](withdrawn-standby-keeps-lifted-denial.md) | A withdrawn standby kept a denial that the hospital had lifted |
| [withheld-subgroup-widens-profiles](withheld-subgroup-widens-profiles.md) | A subgroup that no site can release widens every profile: narrower, but still open |
| [womens-hospital-under-or](womens-hospital-under-or.md) | A women's hospital was refused where the cohort barred men inside an OR |
| [write-crosses-histories](write-crosses-histories.md) | A write that was begun on a wrong history could reach the right one |
| [xpt-cut-label](xpt-cut-label.md) | A label that was cut inside a letter stopped a site |
| [years-in-three-digits](years-in-three-digits.md) | `predict` gave a study's years as 2.02e+03 to 2.02e+03 |

## Found in 0.4.0

| Entry | Bug |
|---|---|
| [empty-site-counts-in-full](empty-site-counts-in-full.md) | A site with no eligible patients counted at its whole table |
| [omop-false-reasons](omop-false-reasons.md) | A site of OMOP tables gave two false reasons for refusing |
| [omop-unrecorded-outcome](omop-unrecorded-outcome.md) | A site of OMOP tables that never recorded the outcome counted as showing no effect |
| [omop-unseen-confounders](omop-unseen-confounders.md) | A site that could not see the confounders passed for one that could |
| [secondary-outcome-with-its-own-end](secondary-outcome-with-its-own-end.md) | A secondary outcome took the main outcome's censoring weights |
| [version-names-later-unsealed-site](version-names-later-unsealed-site.md) | An old version named a site that answered only later |
| [replacement-crashes-while-catching-up](replacement-crashes-while-catching-up.md) | A replacement coordinator crashed while it caught up |
| [doomed-study-waits-in-silence](doomed-study-waits-in-silence.md) | A study that could not meet its rule waited without saying why |
| [empty-site-counts-at-its-table](empty-site-counts-at-its-table.md) | A site with no eligible patients counted at its whole table |
| [history-balance-of-another-cohort](history-balance-of-another-cohort.md) | The balance of histories was that of another cohort |
| [resumed-round-forgets-summaries](resumed-round-forgets-summaries.md) | A resumed Score round forgot summaries in two ways |
| [name-inside-a-label](name-inside-a-label.md) | A report with hidden names still gave hospitals away |
| [negative-controls-mislead](negative-controls-mislead.md) | Empty negative controls passed, and a warning quoted a figure that the result lacked |
| [omop-records-stop](omop-records-stop.md) | Months without records counted as time without events |
| [one-table-at-two-sites](one-table-at-two-sites.md) | Two sites held the same patients, who counted twice |
| [rare-episodes-refused](rare-episodes-refused.md) | Repeated admissions with a rare outcome were taken for start and stop rows |
| [ripple-in-three-modifiers](ripple-in-three-modifiers.md) | Profiles missed a ripple in three modifiers: partly open |
| [risk-curve-falls](risk-curve-falls.md) | A cumulative risk fell |
| [stale-table-after-new-source](stale-table-after-new-source.md) | A site that had not restarted answered from its earlier table |

## Bugs of 0.5.0, and of its fixes

[One table](../faults-of-0.5.0.md) gives the state of each.

| Entry | Bug |
|---|---|
| [a-day-short-of-the-horizon](a-day-short-of-the-horizon.md) | Follow-up that ended a day early left the risk unknown (P16) |
| [a-handful-of-frequent-patients](a-handful-of-frequent-patients.md) | A handful of patients with very many rows counted for less (W62) |
| [a-request-sets-its-own-noise](a-request-sets-its-own-noise.md) | A request could drown a fitting round's noise, or turn it off |
| [absent-site-with-unlike-patients](absent-site-with-unlike-patients.md) | The whole network's range missed an absent hospital with unlike patients |
| [acceptance-on-stopped-machine](acceptance-on-stopped-machine.md) | An acceptance on a stopped standby did nothing |
| [announced-growth-fakes-a-watch](announced-growth-fakes-a-watch.md) | Coordinators that had never started kept a cut-off site's watch alive |
| [answer-counted-after-takeover](answer-counted-after-takeover.md) | A standby missed an answer that was counted just after it took over |
| [appended-rows-taken-for-second-export](appended-rows-taken-for-second-export.md) | Appended rows were taken for a second export |
| [approval-beside-a-clone-is-dropped](approval-beside-a-clone-is-dropped.md) | An approval was confirmed and dropped, once a clone had taken the lease |
| [approval-covers-unshown-study](approval-covers-unshown-study.md) | An approval covered a study that was never shown |
| [approve-refused-after-hostname-change](approve-refused-after-hostname-change.md) | `site approve` took its own node for another machine |
| [arms-shared-one-course](arms-shared-one-course.md) | Both arms were extended along one course of the hazard |
| [atlas-file-in-variant-refused](atlas-file-in-variant-refused.md) | An ATLAS file was refused in an outcome or a variant |
| [bad-link-pauses-every-write](bad-link-pauses-every-write.md) | One coordinator's bad link paused everyone's writes (H6, H15, T5, T6) |
| [balancing-frees-extreme-risks](balancing-frees-extreme-risks.md) | Balancing unbalanced the patients at either end of the risk |
| [bar-dated-ahead-is-undone](bar-dated-ahead-is-undone.md) | A bar that was dated ahead was undone by the file before it |
| [bar-hidden-in-both-files-is-lifted](bar-hidden-in-both-files-is-lifted.md) | A standby's bar was lifted if both files had already shut the column out |
| [bar-in-standbys-file-is-lifted](bar-in-standbys-file-is-lifted.md) | An edit lifted a standby's bar that the edited file had never named |
| [bar-voids-excluded-covariates](bar-voids-excluded-covariates.md) | A bar voided a set of excluded covariates |
| [bedtime-dose-taken-for-far-midnight](bedtime-dose-taken-for-far-midnight.md) | One fixed hour passes for a neighbouring zone's midnight |
| [binary-outcome-drops-landmark](binary-outcome-drops-landmark.md) | A binary outcome of a landmark series was run with no landmark |
| [blank-is-zero-skips-text-flag](blank-is-zero-skips-text-flag.md) | `blank = "zero"` skipped a flag that was stored as text |
| [blank-zero-ignored-beside-words](blank-zero-ignored-beside-words.md) | `blank = "zero"` did nothing in a column with any word |
| [cents-get-a-cheap-site-refused](cents-get-a-cheap-site-refused.md) | One site's cents got a cheap site refused too |
| [certain-outcome-freed-the-weights](certain-outcome-freed-the-weights.md) | Where nearly everyone had the main outcome, balancing wrecked the weights |
| [checker-forbids-a-set-aside-summary](checker-forbids-a-set-aside-summary.md) | The checker of promises forbade the summary of a site that was set aside |
| [cluster-covariates-destroy-overlap](cluster-covariates-destroy-overlap.md) | A practice's own numbers destroyed overlap |
| [clustered-deaths-counted-as-independent](clustered-deaths-counted-as-independent.md) | With `cluster`, competing deaths counted as independent |
| [clustered-subgroups-too-wide](clustered-subgroups-too-wide.md) | With clusters, subgroups' intervals were twice as wide as needed |
| [common-exclusion-of-zeros](common-exclusion-of-zeros.md) | A common exclusion passed where it was 0 throughout |
| [competing-deaths-of-nobody-pass](competing-deaths-of-nobody-pass.md) | Competing deaths that joined no person were lost in silence |
| [competing-event-narrowed-intervals](competing-event-narrowed-intervals.md) | A common competing event halved a secondary outcome's intervals |
| [concept-changed-domain](concept-changed-domain.md) | Records in a concept's former table were lost |
| [confirm-overrules-missing-revocation](confirm-overrules-missing-revocation.md) | `network confirm` readmitted a revoked analyst in silence |
| [console-omop-pages-say-little](console-omop-pages-say-little.md) | The console did not name a study's concepts |
| [console-predict-asks-for-formula](console-predict-asks-for-formula.md) | The console asked for a formula as if it were a column |
| [console-variant-brings-hospital-back](console-variant-brings-hospital-back.md) | Leaving out a hospital in the form brought another back |
| [costly-centre-taken-for-other-units](costly-centre-taken-for-other-units.md) | A truly costly centre was taken to have other units |
| [count-hides-absent-hospital](count-hides-absent-hospital.md) | A count did not say that it lacked a hospital |
| [counted-columns-taken-for-a-patient](counted-columns-taken-for-a-patient.md) | A header of many numbered columns was refused |
| [crowd-credited-to-lone-total](crowd-credited-to-lone-total.md) | The budget credits other hospitals to a total that has none of them |
| [curve-jumped-at-the-horizon](curve-jumped-at-the-horizon.md) | A curve jumped at the horizon, months after the last event |
| [curved-bridges-have-no-allowance](curved-bridges-have-no-allowance.md) | With proxies, two curved bridges left a bias that no interval allowed for |
| [cut-accept-spoils-renewals](cut-accept-spoils-renewals.md) | A coordinator with a half-installed key spoiled members' certificates |
| [cut-off-witness-vouches](cut-off-witness-vouches.md) | A witness that had been cut off vouched for a restore |
| [damaged-acceptance-seals-unasked](damaged-acceptance-seals-unasked.md) | A flipped bit made an acceptance vanish |
| [date-plus-hours-misses-tie](date-plus-hours-misses-tie.md) | A date plus hours missed the instant that it named |
| [date-serials-are-numbers](date-serials-are-numbers.md) | A spreadsheet's date serials are read as numbers: no wrong answer was found |
| [dear-hospital-is-discordant](dear-hospital-is-discordant.md) | A hospital whose costs were all higher was replaced |
| [deaths-after-last-visit](deaths-after-last-visit.md) | Deaths just after observation ended were dropped |
| [deaths-after-the-main-outcome](deaths-after-the-main-outcome.md) | Deaths after the main outcome passed for losses to follow-up (W45) |
| [deaths-with-no-date](deaths-with-no-date.md) | Undated deaths counted as alive |
| [declared-category-refuses-late-site](declared-category-refuses-late-site.md) | A late site was refused for its own codes in a declared category |
| [declining-late-site-replans-for-ever](declining-late-site-replans-for-ever.md) | A published study was planned again without end |
| [decoys-were-overrated](decoys-were-overrated.md) | Decoys were credited with hiding a patient's own traits |
| [difference-across-zones](difference-across-zones.md) | Instants in two zones were subtracted as clock times |
| [differing-sites-set-aside](differing-sites-set-aside.md) | Sound hospitals that differ were set aside for a lab that they never order |
| [doomed-study-waits-for-tiny-site](doomed-study-waits-for-tiny-site.md) | A study that could not meet its rule waited for a tiny site (H10) |
| [doubted-summaries-are-published](doubted-summaries-are-published.md) | A site in doubt was in a new version |
| [during-set-is-not-linked](during-set-is-not-linked.md) | The budget missed a concept set that only qualified secondary outcomes |
| [early-stop-bent-the-course](early-stop-bent-the-course.md) | A hospital that stopped very early bent the course of the hazard |
| [emptied-criterion-reads-one-patient](emptied-criterion-reads-one-patient.md) | Whether a refused count named a criterion could read one patient |
| [empty-concept-ancestor](empty-concept-ancestor.md) | With no ancestry, sets lost their descendants |
| [empty-count-names-no-criterion](empty-count-names-no-criterion.md) | A count did not name the criterion that emptied the cohort |
| [empty-count-offers-submission](empty-count-offers-submission.md) | A count of nobody offered to submit the study |
| [empty-csv-blamed-on-its-first-row](empty-csv-blamed-on-its-first-row.md) | An empty CSV file was said to begin with a patient's values |
| [empty-data-folder-exits](empty-data-folder-exits.md) | A site with an empty data folder was said to exit while its table was away |
| [empty-table-variant-repeats-main](empty-table-variant-repeats-main.md) | A variant with `sites = {}` was a copy of the main study |
| [end-of-time-moves-all-midnights](end-of-time-moves-all-midnights.md) | One time of day moved a whole column of dates |
| [entry-earlier-episodes-unadjusted](entry-earlier-episodes-unadjusted.md) | Earlier episodes of the entry event were not adjusted for |
| [entry-event-history-unadjusted](entry-event-history-unadjusted.md) | The kind of entry event was not adjusted for |
| [envelope-keys-never-rotate](envelope-keys-never-rotate.md) | Envelope keys were never replaced |
| [eunomia-nameless-concepts](eunomia-nameless-concepts.md) | The balance figure had lines with no name |
| [eunomia-wrong-cause-of-exclusion](eunomia-wrong-cause-of-exclusion.md) | The flow chart gave the wrong cause of exclusion |
| [every-omop-site-bars-something](every-omop-site-bars-something.md) | If every OMOP site barred some concept, no bar was allowed for |
| [excluded-id-unknown](excluded-id-unknown.md) | A mistyped excluded id excluded nothing |
| [expired-coordinator-stalls-studies](expired-coordinator-stalls-studies.md) | A coordinator whose certificate had ended went on driving studies |
| [expired-site-shows-as-offline](expired-site-shows-as-offline.md) | A site whose certificate had ended showed as offline |
| [exposure-end-filler-never-stops](exposure-end-filler-never-stops.md) | An end date of 9999-12-31 made treatment last for ever |
| [far-values-of-a-few-are-cut](far-values-of-a-few-are-cut.md) | Far values of under twenty patients were cut in silence (W31) |
| [farewell-hides-the-seal](farewell-hides-the-seal.md) | A full disk could not use its ballast to seal an epoch |
| [few-blanks-in-one-arm](few-blanks-in-one-arm.md) | A few blanks from a left join were taken as missing: partly fixed |
| [file-cut-at-a-row-passes](file-cut-at-a-row-passes.md) | A file that is cut at the end of a row passes: partly fixed |
| [filler-of-ones-called-reversed](filler-of-ones-called-reversed.md) | A filler of ones was called a reversed flag |
| [first-plan-loses-envelopes](first-plan-loses-envelopes.md) | A study that went back to its first plan lost its envelopes |
| [fit-cohort-is-dropped](fit-cohort-is-dropped.md) | `fit_cohort` is accepted and dropped |
| [fitting-rounds-are-free](fitting-rounds-are-free.md) | Fitting rounds were neither counted nor charged |
| [flags-that-end-in-zeros](flags-that-end-in-zeros.md) | A SAS or Stata table of flags that ends in zeros is refused: it cannot be told from a fault |
| [flat-table-ignores-time-zone](flat-table-ignores-time-zone.md) | A flat table ignored `time_zone` |
| [folder-partition-being-rewritten](folder-partition-being-rewritten.md) | A study published without a partition that was being rewritten |
| [form-advice-does-not-work](form-advice-does-not-work.md) | The form's advice did not work |
| [form-back-loses-text](form-back-loses-text.md) | Back emptied the form |
| [form-class-misnamed](form-class-misnamed.md) | A class of drugs had the name of one drug |
| [form-composite-changes-cohort](form-composite-changes-cohort.md) | Widening the outcome widened a criterion |
| [form-composite-detaches-variant](form-composite-detaches-variant.md) | After "Add to the set", a variant of that set changed nothing |
| [form-composite-misnamed](form-composite-misnamed.md) | A composite outcome had the name of its first part |
| [form-ignores-search](form-ignores-search.md) | A drug that was typed but not chosen was ignored |
| [form-label-outlives-drug](form-label-outlives-drug.md) | A result carried another drug's name |
| [form-refuses-readmission](form-refuses-readmission.md) | The form refused readmission as an outcome |
| [form-splits-variants](form-splits-variants.md) | The form reordered variants, and could split one in two |
| [form-typo-deletes-set](form-typo-deletes-set.md) | A typo deleted a concept set |
| [former-machine-takes-approval](former-machine-takes-approval.md) | A former machine took an approval, to no effect |
| [frequent-patients-confounded-hazard-ratios](frequent-patients-confounded-hazard-ratios.md) | Patients with many rows gave an inert drug a hazard ratio of 1.12 |
| [frequent-patients-drown-subgroups](frequent-patients-drown-subgroups.md) | With a long tail of visits, noise drowns a continuous outcome's subgroups |
| [frequent-patients-shrank-the-counts](frequent-patients-shrank-the-counts.md) | Counts and Table 1 lost the rows of patients who had many |
| [frequent-patients-skewed-the-headline](frequent-patients-skewed-the-headline.md) | The headline counted patients with many rows for less |
| [full-home-loses-revocation](full-home-loses-revocation.md) | A revocation was acknowledged by a home with no room for it |
| [full-home-silences-sites](full-home-silences-sites.md) | A full home silenced sites, and its coordinator seemed healthy |
| [grown-network-loses-envelopes](grown-network-loses-envelopes.md) | Coordinators that were down for seconds closed a study for good |
| [half-reloaded-schema-passes](half-reloaded-schema-passes.md) | A half-reloaded PostgreSQL schema was taken for whole |
| [hazard-ratio-where-everyone-has-the-event](hazard-ratio-where-everyone-has-the-event.md) | Hazard ratios shrank towards 1 where nearly everyone soon had the event |
| [hazard-ratio-with-early-events](hazard-ratio-with-early-events.md) | Identical drugs had a hazard ratio of 0.86, where events came early and one arm stopped |
| [held-crashes-on-treatment](held-crashes-on-treatment.md) | `site held` crashed on a study of time on treatment |
| [held-hides-wait-to-seal](held-hides-wait-to-seal.md) | `site held` did not name a study that waited to be sealed |
| [hide-names-concept-exclusion](hide-names-concept-exclusion.md) | Hiding names crashed on a concept set |
| [high-hazard-taken-for-other-units](high-hazard-taken-for-other-units.md) | A far higher hazard was taken for other units of time |
| [high-risk-site-lacks-a-confounder](high-risk-site-lacks-a-confounder.md) | A high-risk site that lacked a confounder was allowed too little |
| [holder-takes-askers-word](holder-takes-askers-word.md) | A holder gave its share of a closed study, or of a site that had withdrawn |
| [home-vouches-for-itself](home-vouches-for-itself.md) | A home that was put back vouched for itself, and a withdrawal was lost |
| [identifier-beside-long-text-crashed](identifier-beside-long-text-crashed.md) | An identifier beside text of many values crashed the site |
| [identifier-missed-among-changing-columns](identifier-missed-among-changing-columns.md) | An identifier was missed where a patient's rows differed in most columns |
| [idle-site-registers-half-reload](idle-site-registers-half-reload.md) | An idle site registered a half reloaded table |
| [idle-standby-new-secret-drops-bar](idle-standby-new-secret-drops-bar.md) | A new secret still dropped a bar on a standby that had never answered |
| [impossible-sums-fail-study](impossible-sums-fail-study.md) | One site's impossible sealed sums failed the study |
| [infinite-dates-became-blanks](infinite-dates-became-blanks.md) | Infinite dates became blanks |
| [lacking-bias-stays-in-the-estimate](lacking-bias-stays-in-the-estimate.md) | The bias from a lacking covariate stayed in the estimate |
| [lacking-lab-moves-secondary-outcome](lacking-lab-moves-secondary-outcome.md) | A lacking lab moved a secondary outcome away from its truth |
| [lacking-sites-with-a-proxy-stay-in](lacking-sites-with-a-proxy-stay-in.md) | Sites that lacked a confounder, but had its proxy, stayed in |
| [lagging-coordinator-gives-a-backup](lagging-coordinator-gives-a-backup.md) | A backup of a coordinator that lagged lacked published estimates |
| [landmark-variant-runs-without-landmark](landmark-variant-runs-without-landmark.md) | A variant lost a follow-up that it needed |
| [large-cohorts-are-not-charged](large-cohorts-are-not-charged.md) | Subtraction between large cohorts was free |
| [large-faulty-sites-pass-for-a-family](large-faulty-sites-pass-for-a-family.md) | Two faulty hospitals with most of the patients passed for a family |
| [large-second-export-passes](large-second-export-passes.md) | A large, shuffled second export passed |
| [large-site-interval-too-wide](large-site-interval-too-wide.md) | The headline of one site of 8M rows was 1.6 times as wide as its standard error implied (P21) |
| [large-sites-intervals-too-narrow](large-sites-intervals-too-narrow.md) | At a large site, figures that rest on weights alone had intervals that were too narrow (W4) |
| [large-subgroup-fails-study](large-subgroup-fails-study.md) | A subgroup of nearly everyone could fail its study |
| [late-centre-skews-effect-on-treated](late-centre-skews-effect-on-treated.md) | A late site was scored with limits, bounds and models that were made for other patients |
| [late-deaths-of-small-arm-pass](late-deaths-of-small-arm-pass.md) | Late deaths in a small arm passed for censoring |
| [late-site-fails-secondary-bounds](late-site-fails-secondary-bounds.md) | A study failed because the one site whose outcome varied was down |
| [late-site-leaves-subgroup-barred](late-site-leaves-subgroup-barred.md) | A subgroup stayed withheld after a late site filled its empty arm |
| [late-site-refused-for-formula](late-site-refused-for-formula.md) | A late site was refused because a formula was blank there |
| [late-site-with-repeat-stays-is-cut](late-site-with-repeat-stays-is-cut.md) | A late site's patients were cut to the others' one row |
| [later-subgroup-spoils-the-others](later-subgroup-spoils-the-others.md) | A subgroup that follows treatment made sound figures wrong |
| [latest-disks-in-turn-are-set-aside](latest-disks-in-turn-are-set-aside.md) | The latest disks are set aside, if they are put back one at a time |
| [lax-noise-is-rounded-away](lax-noise-is-rounded-away.md) | At a `mu` of 30, the sparse stage's counts had no noise |
| [least-ignores-zones](least-ignores-zones.md) | LEAST and GREATEST compared clocks, not instants |
| [likely-swap-not-allowed-for](likely-swap-not-allowed-for.md) | A small hospital's swapped arms were allowed for only when nearly sure |
| [limit-fell-on-late-events](limit-fell-on-late-events.md) | The limit on one patient took late events from the headline's risks |
| [lone-snapshot-serves-at-once](lone-snapshot-serves-at-once.md) | A snapshot of a lone coordinator denied studies |
| [long-identifier-of-unknown-name](long-identifier-of-unknown-name.md) | An identifier with very many values was never asked about |
| [loss-fitted-on-nobody](loss-fitted-on-nobody.md) | Further outcomes took their weights for censoring from an outcome that saw next to none |
| [many-extracts-average-the-noise](many-extracts-average-the-noise.md) | Many extracts averaged a registration's noise away |
| [mark-names-a-restated-decision](mark-names-a-restated-decision.md) | A reader of a wrong ledger could stop the right one |
| [merger-blurs-a-later-version](merger-blurs-a-later-version.md) | A small late site cost a later version a subgroup, or its precision |
| [miscoded-secondary-outcome-drops-its-site](miscoded-secondary-outcome-drops-its-site.md) | A miscoded secondary outcome took its hospital out of the whole study |
| [mixed-clocks-refuse-age](mixed-clocks-refuse-age.md) | A doubt of hours refused a study of ages |
| [monthly-appends-taken-for-second-export](monthly-appends-taken-for-second-export.md) | Monthly rows were taken for a second export |
| [most-sites-lack-a-confounder](most-sites-lack-a-confounder.md) | Nine sites that lacked a confounder outvoted the one that had it |
| [never-ignored-at-omop-site](never-ignored-at-omop-site.md) | `columns.never` did nothing at an OMOP site |
| [new-authority-revives-decisions](new-authority-revives-decisions.md) | A new authority revived ended decisions |
| [new-authority-standby-stops-sealing](new-authority-standby-stops-sealing.md) | After a new authority, a standby revived an old acceptance |
| [new-authority-standby-withdraws-hospital](new-authority-standby-withdraws-hospital.md) | After a new authority, a standby withdrew its hospital unasked |
| [new-lab-feed-drops-cohort](new-lab-feed-drops-cohort.md) | A feed that began late cost most of the cohort |
| [new-machine-takes-nameless-backup](new-machine-takes-nameless-backup.md) | A new machine took another network's backup of 0.2.0 |
| [new-secret-drops-log-only-bar](new-secret-drops-log-only-bar.md) | A new secret dropped a bar that only the log held |
| [no-summer-time-after-2037](no-summer-time-after-2037.md) | Zones had no summer time after 2037 |
| [noise-passed-for-deaths](noise-passed-for-deaths.md) | With no deaths, a drug added both time free of the outcome and time lost to it |
| [noise-sets-the-bounds](noise-sets-the-bounds.md) | One noisy count made an outcome's bounds 130 times too wide |
| [noise-taken-for-blank-treatments](noise-taken-for-blank-treatments.md) | Noise was reported as blank treatments at a small site |
| [noisy-mix-shifts-a-sites-profiles](noisy-mix-shifts-a-sites-profiles.md) | Noise on a small site's mix shifted all of its profiles |
| [numpy-values-in-a-study](numpy-values-in-a-study.md) | A NumPy value in a study raised a bare TypeError |
| [old-disk-loses-dictionary](old-disk-loses-dictionary.md) | An old disk lost a published dictionary unnoticed |
| [old-disks-serve-unconfirmed](old-disks-serve-unconfirmed.md) | Old disks denied and accepted studies on no evidence |
| [old-sites-have-no-secret](old-sites-have-no-secret.md) | A site from before 0.5.0 drew its noise and masks from its table alone |
| [old-sites-policy-is-dropped](old-sites-policy-is-dropped.md) | A policy that a site of 0.4.0 tightened was accepted and dropped |
| [old-standby-undoes-rejoining](old-standby-undoes-rejoining.md) | A standby of 0.4.0 undid each rejoining |
| [oldest-duckdb-declines-every-study](oldest-duckdb-declines-every-study.md) | The oldest allowed DuckDB could build no cohort |
| [omitted-site-counted-in-subgroup](omitted-site-counted-in-subgroup.md) | A site was listed as omitted from a subgroup, and counted in it (R6) |
| [omop-bad-value-hangs-study](omop-bad-value-hangs-study.md) | One unreadable value hung a study |
| [omop-corrected-extract-date-ignored](omop-corrected-extract-date-ignored.md) | A corrected extract date was ignored |
| [omop-dated-backup-read-as-part](omop-dated-backup-read-as-part.md) | A dated backup was read as a part |
| [omop-default-hour-moves-a-day](omop-default-hour-moves-a-day.md) | Dates with one default hour were moved a day |
| [omop-descendants-in-absent-table](omop-descendants-in-absent-table.md) | Descendants in an unseen table were lost |
| [omop-empty-table-reads-as-no](omop-empty-table-reads-as-no.md) | An empty table passed everyone for `NOT smoker` |
| [omop-exports-no-longer-read](omop-exports-no-longer-read.md) | The shared reader refused exports that 0.5.0 read |
| [omop-feed-thins-to-a-trickle](omop-feed-thins-to-a-trickle.md) | A feed that thinned to a trickle counted as time without events |
| [omop-folder-reads-old-csv](omop-folder-reads-old-csv.md) | An old export was read beside the new one |
| [omop-gzip-cut-short](omop-gzip-cut-short.md) | A truncated gzip file passed for a whole table |
| [omop-linked-csv-refused](omop-linked-csv-refused.md) | A linked CSV file was read as Parquet |
| [omop-midnights-moved-in-some-tables](omop-midnights-moved-in-some-tables.md) | Midnights in UTC were recognised in only some tables |
| [omop-missing-part-read-as-whole](omop-missing-part-read-as-whole.md) | Two parts of three were read as a whole table |
| [omop-outage-long-horizon](omop-outage-long-horizon.md) | An outage that touched everyone's follow-up was missed |
| [omop-outages-in-other-tables](omop-outages-in-other-tables.md) | Outages were sought only in the outcomes' tables, and applied to all alike |
| [omop-part-in-subfolder-is-skipped](omop-part-in-subfolder-is-skipped.md) | A table's part in a subfolder is passed over |
| [omop-part-lacks-a-column](omop-part-lacks-a-column.md) | A Parquet part with no date column lost its records |
| [omop-part-named-new-is-skipped](omop-part-named-new-is-skipped.md) | A part named `_new`, or a zipped one, was passed over |
| [omop-postgres-utc-midnights](omop-postgres-utc-midnights.md) | A western server moved OMOP dates a day back |
| [omop-renumbered-backup-read-as-part](omop-renumbered-backup-read-as-part.md) | An old export named `_1` was merged into its table |
| [omop-retired-barred-concept](omop-retired-barred-concept.md) | A bar failed open when its concept was retired |
| [omop-settings-miss-ids-and-vocabulary](omop-settings-miss-ids-and-vocabulary.md) | An OMOP source's settings missed ids, and spoilt Athena's files |
| [omop-unsigned-ids-vanish](omop-unsigned-ids-vanish.md) | Unsigned 64-bit ids lost half the patients |
| [omop-unused-values-stop-a-site](omop-unused-values-stop-a-site.md) | A fault in a value that no figure needs stopped an OMOP site |
| [omop-utf16-part-is-skipped](omop-utf16-part-is-skipped.md) | A second file of a table was passed over if it was in UTF-16 |
| [omop-zoned-dates-move-a-day](omop-zoned-dates-move-a-day.md) | Zoned timestamps moved day 0 |
| [on-treatment-risk-where-nearly-all-stop](on-treatment-risk-where-nearly-all-stop.md) | An on-treatment risk was off where nearly all of an arm stops (W32) |
| [one-site-with-repeat-stays-widens-others](one-site-with-repeat-stays-widens-others.md) | One hospital's repeated stays widened the others' own effects |
| [one-stray-record-ends-follow-up](one-stray-record-ends-follow-up.md) | One misfiled record ended everyone's follow-up |
| [one-timed-row-makes-dates-instants](one-timed-row-makes-dates-instants.md) | One timed row made 90 days 89.96 |
| [one-timed-row-silences-zone-question](one-timed-row-silences-zone-question.md) | One timed row silenced the question about the zone |
| [open-observation-periods](open-observation-periods.md) | A blank end of observation dropped everyone still enrolled |
| [other-hospitals-hid-nobody](other-hospitals-hid-nobody.md) | A small hospital's budget held a week of many analysts' studies |
| [other-units-swamp-the-bounds](other-units-swamp-the-bounds.md) | One site in far larger units set every site's noise |
| [outage-begins-whole-queue](outage-begins-whole-queue.md) | After an outage, the whole queue ran at once (H9) |
| [outage-missed-in-date-order](outage-missed-in-date-order.md) | An outage was missed in rows that were sorted by date |
| [outage-skips-fitting-rounds](outage-skips-fitting-rounds.md) | An outage of every site closed fitting rounds with no answers |
| [outcome-keeps-time-unit](outcome-keeps-time-unit.md) | An outcome in years was reported in days |
| [outcomes-of-nobody](outcomes-of-nobody.md) | A site whose outcomes joined no person was pooled |
| [overlapping-sets-count-a-concept](overlapping-sets-count-a-concept.md) | Many concept sets could count a rare concept free of the budget |
| [own-interval-ignores-the-bounds](own-interval-ignores-the-bounds.md) | A hospital's own interval missed a rare, large harm |
| [partly-known-traits-distort-profiles](partly-known-traits-distort-profiles.md) | A site that lacked one modifier distorted every profile (W47) |
| [paxos-rivals-on-long-links](paxos-rivals-on-long-links.md) | On long links, rivals for one key kept outbidding each other |
| [pin-is-not-synced](pin-is-not-synced.md) | A power cut could take a study's pin with the database |
| [policy-link-is-cut-by-put-back](policy-link-is-cut-by-put-back.md) | The node replaced a linked policy with a plain file |
| [policy-typo-and-restart-hands-over](policy-typo-and-restart-hands-over.md) | A mistyped bar did not stop the machine that had the lease |
| [postgres-cet-has-no-summer-time](postgres-cet-has-no-summer-time.md) | PostgreSQL read CET with no summer time |
| [postgres-foreign-tables-stay-stale](postgres-foreign-tables-stay-stale.md) | Cohorts of foreign tables stayed stale |
| [postgres-growth-taken-for-unfinished](postgres-growth-taken-for-unfinished.md) | New people with no deaths stopped a PostgreSQL site |
| [postgres-half-loaded-deaths-pass](postgres-half-loaded-deaths-pass.md) | A half-loaded table of deaths passed |
| [postgres-half-loaded-person-passes](postgres-half-loaded-person-passes.md) | A half loaded `person` passed in PostgreSQL |
| [postgres-half-reload-of-busy-table](postgres-half-reload-of-busy-table.md) | A half-reloaded table passed if visits had several rows |
| [postgres-infinity-is-a-date-unasked](postgres-infinity-is-a-date-unasked.md) | A filler among instants escaped its question |
| [postgres-morning-round-loses-its-hour](postgres-morning-round-loses-its-hour.md) | The 08:00 round in Shanghai was read as midnight |
| [postgres-numeric-identifier-refused](postgres-numeric-identifier-refused.md) | A declared numeric identifier was refused |
| [postgres-reload-empties-table](postgres-reload-empties-table.md) | A reload in one transaction read as an empty table |
| [postgres-schema-swap-mixes-releases](postgres-schema-swap-mixes-releases.md) | A schema that was swapped during a build mixed two releases |
| [postgres-standby-keeps-old-cohort](postgres-standby-keeps-old-cohort.md) | A correction went unseen on a PostgreSQL standby |
| [postgres-utc-midnights-move-a-day](postgres-utc-midnights-move-a-day.md) | A western server moved dates to the evening before |
| [postgres-zone-voids-missing-date](postgres-zone-voids-missing-date.md) | A western server made a date of a listed blank |
| [practice-grade-widens-interval](practice-grade-widens-interval.md) | A practice's grade of 1 to 3 doubled the interval |
| [practice-score-taken-for-codes](practice-score-taken-for-codes.md) | A practice's deprivation score was questioned as codes |
| [predict-crashes-on-blank-date](predict-crashes-on-blank-date.md) | `predict` crashed on a blank among timestamps |
| [predict-flat-beyond-tail](predict-flat-beyond-tail.md) | `predict` gave one narrow interval to every high value of a skewed number |
| [predict-ignores-declared-missing](predict-ignores-declared-missing.md) | `predict` took a declared code for a blank at its word |
| [predict-refuses-dates-as-text](predict-refuses-dates-as-text.md) | `client.predict` refused dates given as text |
| [predict-subtracts-clock-times](predict-subtracts-clock-times.md) | `predict` subtracted zoned timestamps as clock times |
| [promoted-outcome-loses-its-time](promoted-outcome-loses-its-time.md) | A secondary outcome that became the main one lost its time |
| [proxies-compare-unlike-patients](proxies-compare-unlike-patients.md) | With proxies, a site was set apart for its patients alone (W53) |
| [put-back-while-stopped-lifts-bar](put-back-while-stopped-lifts-bar.md) | An old policy that was unpacked during an upgrade lifted a bar |
| [quick-second-restore](quick-second-restore.md) | A second restore within ten seconds made every hospital rejoin |
| [raised-min-cell-shows-small-counts](raised-min-cell-shows-small-counts.md) | Results showed counts under a hospital's raised `min_cell` |
| [rare-sibling-taken-for-a-slip](rare-sibling-taken-for-a-slip.md) | A rare `stage iv` was questioned as a slip for `stage i` |
| [readded-coordinator-stops-sealing](readded-coordinator-stops-sealing.md) | The steps for a stolen key stopped all sealing |
| [reboot-waits-for-an-operator](reboot-waits-for-an-operator.md) | After a reboot with one site down, studies waited for an operator |
| [record-id-displaced-hashed-mrn](record-id-displaced-hashed-mrn.md) | `record_id` was taken for the patient beside `hashed_mrn` |
| [records-begin-taken-for-filler](records-begin-taken-for-filler.md) | The first day of the records was taken for a filler |
| [regional-registry-is-questioned](regional-registry-is-questioned.md) | A regional registry of deaths is questioned |
| [reject-before-restart-is-lost](reject-before-restart-is-lost.md) | A rejection beside an old node was lost |
| [rejection-stays-on-one-machine](rejection-stays-on-one-machine.md) | A rejection held on one machine, and only for a study that had been held |
| [rejoin-leaves-edited-policy-behind](rejoin-leaves-edited-policy-behind.md) | Rejoining on a stopped machine left its edited policy behind |
| [release-log-put-back-is-cut](release-log-put-back-is-cut.md) | A release log that was copied into place was cut in mid-line |
| [remainder-outlives-its-policy](remainder-outlives-its-policy.md) | A bar stayed after it was taken out on both machines |
| [repeat-stays-make-age-a-code](repeat-stays-make-age-a-code.md) | In a narrow table of admissions, age was taken for codes |
| [replaced-coordinator-listed-as-valid](replaced-coordinator-listed-as-valid.md) | A replaced coordinator's certificate was listed as valid |
| [replaced-site-loses-its-risk](replaced-site-loses-its-risk.md) | A replaced site was given a low-risk site's effect |
| [replaced-site-test-sat-on-its-limit](replaced-site-test-sat-on-its-limit.md) | A test of a replaced site's estimate failed on a third of draws |
| [report-leaves-figures-unexplained](report-leaves-figures-unexplained.md) | Two allowances had one name, and a missing ratio had no cause |
| [report-misdates-extraction](report-misdates-extraction.md) | A report took the day of copying for that of extraction |
| [report-says-death-competes](report-says-death-competes.md) | The methods said that death competes where none is recorded |
| [report-states-unknown-risk](report-states-unknown-risk.md) | A report opened with a risk that its warning called unknown |
| [resized-network-drops-small-late-site](resized-network-drops-small-late-site.md) | A small late hospital stayed out after a change of coordinators |
| [restart-beside-dead-coordinator](restart-beside-dead-coordinator.md) | An orderly restart beside a dead coordinator stopped the network |
| [restated-decision-hides-lost-estimates](restated-decision-hides-lost-estimates.md) | Old disks lost estimates unnoticed, if a decision was the last write |
| [restore-hides-newer-hospital](restore-hides-newer-hospital.md) | A restore hid a running hospital that had joined since the backup |
| [restore-hides-restarted-hospital](restore-hides-restarted-hospital.md) | A restore hid a newer hospital whose node had been restarted |
| [restore-lists-live-member-as-expired](restore-lists-live-member-as-expired.md) | After a restore, a member whose certificate worked was listed as expired |
| [restore-readmits-replaced-machine](restore-readmits-replaced-machine.md) | A restore on new homes let a replaced machine back in |
| [restore-reshuffles-seats](restore-reshuffles-seats.md) | A restore dealt out the seats afresh |
| [restore-reuses-list-revision](restore-reuses-list-revision.md) | A restore used a revision of the coordinators' list twice |
| [restore-withdraws-rejoined-hospital](restore-withdraws-rejoined-hospital.md) | A restore that lost nothing made a hospital withdraw |
| [restored-home-lets-revoked-in](restored-home-lets-revoked-in.md) | A restore on an old home served a revoked analyst |
| [revision-drops-refreshed-contributor](revision-drops-refreshed-contributor.md) | A later version lost a hospital that had refreshed its table |
| [risk-past-its-bound-looked-certain](risk-past-its-bound-looked-certain.md) | A risk that overshot 0 or 1 looked certain |
| [risk-past-its-bound-made-an-effect](risk-past-its-bound-made-an-effect.md) | The correction for the hazard's course took a risk past 1 |
| [running-site-keeps-old-certificate](running-site-keeps-old-certificate.md) | A running site went on showing its old certificate |
| [saving-lives-failed-the-controls](saving-lives-failed-the-controls.md) | A drug that lowered mortality failed a sound negative control |
| [scale-hides-declared-missing-code](scale-hides-declared-missing-code.md) | A scale hid a code for unknown |
| [sealed-study-told-more](sealed-study-told-more.md) | A sealed study told more of a patient than one of 0.4.0 (K11, T12) |
| [seals-to-added-coordinators](seals-to-added-coordinators.md) | A site sealed to added coordinators unasked |
| [second-export-doubled-patients](second-export-doubled-patients.md) | A second export to one folder doubled its patients |
| [second-export-of-many-files-passes](second-export-of-many-files-passes.md) | A second export passed if each file had its own random name |
| [second-export-passes-if-rows-differ](second-export-passes-if-rows-differ.md) | A second export passed if it was stamped or reordered |
| [second-file-of-table-ignored](second-file-of-table-ignored.md) | The second file of an OMOP table was ignored |
| [second-orderly-restart-stops-network](second-orderly-restart-stops-network.md) | A second orderly restart beside a dead coordinator stopped the network |
| [secondary-outcome-in-one-arm](secondary-outcome-in-one-arm.md) | A site that recorded a secondary outcome in one arm gave it a false effect |
| [secondary-risk-after-a-landmark](secondary-risk-after-a-landmark.md) | After a landmark, patients who had already had a secondary outcome were weighted back in |
| [secondary-risk-of-early-entrants](secondary-risk-of-early-entrants.md) | A secondary outcome's risks were those of the early entrants |
| [secondary-risk-where-most-are-lost](secondary-risk-where-most-are-lost.md) | A secondary outcome's risks were low where most patients are lost (W19) |
| [secondary-risk-with-a-rare-drug](secondary-risk-with-a-rare-drug.md) | With a rare drug, a secondary outcome's risk without it was for other patients |
| [secondary-rows-in-the-wrong-arm](secondary-rows-in-the-wrong-arm.md) | A secondary outcome's rows were thousands off in each arm |
| [seldom-ordered-lab-widens-headline](seldom-ordered-lab-widens-headline.md) | A lab that was seldom ordered widened a sound headline |
| [seldom-treated-subgroup-widens-the-others](seldom-treated-subgroup-widens-the-others.md) | A seldom treated subgroup widens the other figures |
| [series-concept-list-crashes](series-concept-list-crashes.md) | Describing a plain change crashed |
| [series-drops-secondary-time](series-drops-secondary-time.md) | A series dropped a secondary outcome's own time |
| [series-page-hides-delay](series-page-hides-delay.md) | A pending series does not say whom it waits for |
| [settings-put-back-undo-policy](settings-put-back-undo-policy.md) | A policy file from a backup undid a stricter one |
| [short-sites-outvote-a-long-one](short-sites-outvote-a-long-one.md) | Sites with short follow-up outvoted the one that saw a delayed effect |
| [short-sites-shared-one-multiple](short-sites-shared-one-multiple.md) | Hospitals that stop short shared one multiple of a secondary outcome's hazard (W43) |
| [site-database-damage-is-read](site-database-damage-is-read.md) | Damage to a site's database was read as data |
| [site-follows-redirect](site-follows-redirect.md) | A site followed a redirect, to any address and without TLS |
| [site-moves-to-narrow-link](site-moves-to-narrow-link.md) | A site that left a slow disk could move to a narrow link, and stay |
| [sites-own-bends-unseen](sites-own-bends-unseen.md) | `predict --site` missed a hospital whose effect was curved |
| [skewed-row-counts-drown-in-noise](skewed-row-counts-drown-in-noise.md) | With a long tail of stays, noise doubles the intervals |
| [slow-sites-hide-a-narrow-link](slow-sites-hide-a-narrow-link.md) | Busy sites hid a coordinator's narrow link |
| [small-hospital-accepts-first](small-hospital-accepts-first.md) | A study failed if a small hospital accepted new coordinators first (R1) |
| [small-late-site-never-joins](small-late-site-never-joins.md) | A small hospital counted if it was on time, and never if it was late (R17) |
| [small-sites-told-of-other-codes](small-sites-told-of-other-codes.md) | Small hospitals that code alike were said to use other codes |
| [small-swapped-site-test](small-swapped-site-test.md) | The test of a small site with swapped arms was allowed to fail |
| [small-totals-never-merge](small-totals-never-merge.md) | Small hospitals that answered one by one were each totalled alone |
| [sound-label-is-hidden](sound-label-is-hidden.md) | `--hide-names` hides a label that holds a name by chance |
| [sound-policy-refused-as-reversed](sound-policy-refused-as-reversed.md) | A sound site was refused as having its treatment the other way round |
| [sound-site-seems-mirrored](sound-site-seems-mirrored.md) | A sound site with its own mix of patients seemed to mirror the others |
| [spare-descendant-holds-outcomes](spare-descendant-holds-outcomes.md) | One concept of many held an outcome's events in an absent table |
| [spark-question-leads-to-wrong-clock](spark-question-leads-to-wrong-clock.md) | The question about UTC offered only the wrong answer |
| [standby-reject-says-declined](standby-reject-says-declined.md) | On a standby, `site reject` reported success for any id |
| [standby-slow-after-coordinator-restart](standby-slow-after-coordinator-restart.md) | After a coordinator's restart, a standby waited 30 s too long |
| [standby-takes-over-for-the-wrong-causes](standby-takes-over-for-the-wrong-causes.md) | A standby answered around a mistyped policy, and never relieved an outdated machine |
| [strata-taken-for-patients](strata-taken-for-patients.md) | Strata of age and sex were taken for patients |
| [stray-quotes-swallow-records](stray-quotes-swallow-records.md) | Two stray quotes swallowed 12,000 OMOP records |
| [stricter-policy-put-back-is-lost](stricter-policy-put-back-is-lost.md) | A stricter file that was put back never reached the standby |
| [stuck-machine-covers-for-ever](stuck-machine-covers-for-ever.md) | A study waited for ever on a stuck machine |
| [subgroup-by-a-secondary-outcome](subgroup-by-a-secondary-outcome.md) | A subgroup could be defined by a secondary outcome (W44) |
| [subgroup-by-dose-widens-the-others](subgroup-by-dose-widens-the-others.md) | A subgroup by dose made the other subgroups seven times as wide |
| [subgroup-column-is-not-adjusted](subgroup-column-is-not-adjusted.md) | A subgroup had the wrong sign if its column was no covariate |
| [subgroup-tied-to-covariate-stays-confounded](subgroup-tied-to-covariate-stays-confounded.md) | A subgroup that went with a covariate stayed confounded |
| [subgroup-unknown-to-the-models](subgroup-unknown-to-the-models.md) | A subgroup's figures rested on models that did not know it (W67) |
| [subgroup-with-own-confounder-misses](subgroup-with-own-confounder-misses.md) | Two gaps in a subgroup's own weights |
| [swapped-omop-site-test-drew-it-turned](swapped-omop-site-test-drew-it-turned.md) | The test of a swapped OMOP site drew it as already turned round |
| [table-one-mean-of-rare-count](table-one-mean-of-rare-count.md) | Table 1 missed the mean of a count that is nearly always 0 |
| [terminal-drops-a-labels-sign](terminal-drops-a-labels-sign.md) | The terminal dropped the sign that began an arm's label |
| [terminal-drops-less-than](terminal-drops-less-than.md) | The terminal dropped the sign from an arm called <65 |
| [test-process-pauses-its-own-relays](test-process-pauses-its-own-relays.md) | The loaded test of a bad link failed before any fault |
| [thirty-frequent-patients-confound](thirty-frequent-patients-confound.md) | A value that only thirty frequent patients have confounds the effect |
| [time-zone-hides-zero-dates](time-zone-hides-zero-dates.md) | A western zone made a date of the timestamp 0 |
| [time-zone-ignored-without-suffix](time-zone-ignored-without-suffix.md) | `time_zone` did nothing to times in UTC with no Z |
| [time-zone-moves-plain-dates](time-zone-moves-plain-dates.md) | `time_zone` moved plain dates back a day |
| [timed-variant-refuses-series](timed-variant-refuses-series.md) | A timed variant made a series with an untimed outcome fail |
| [trim-selects-by-covariate](trim-selects-by-covariate.md) | A column acted in a role that the policy had not given it |
| [twenty-followed-taken-for-none](twenty-followed-taken-for-none.md) | Twenty patients who reached the horizon were taken for none (P16) |
| [two-rare-covariates-hold-series](two-rare-covariates-hold-series.md) | Two nested rare covariates held a series |
| [typo-rolled-back-stops-hospital](typo-rolled-back-stops-hospital.md) | A typo that was mended by a rollback stopped the hospital |
| [unknown-size-fails-lenient-study](unknown-size-fails-lenient-study.md) | A small hospital counted as a billion patients after a restore |
| [unlike-hospital-accepts-first](unlike-hospital-accepts-first.md) | A small hospital was left out if only an unlike one had also sealed |
| [unlinked-deaths-taken-for-strangers](unlinked-deaths-taken-for-strangers.md) | Deaths with broken ids passed for a registry's strangers |
| [unsealed-site-had-other-sums](unsealed-site-had-other-sums.md) | A site that does not seal could fail to answer a rehearsed study |
| [unseen-subgroup-confounds-own-slope](unseen-subgroup-confounds-own-slope.md) | A hospital that never treated a subgroup got wrong profiles |
| [unused-column-moves-dates](unused-column-moves-dates.md) | An unused column moved another's dates |
| [unused-stamp-undoes-eastern-midnights](unused-stamp-undoes-eastern-midnights.md) | An unused time of export undid eastern midnights |
| [up-hangs-after-restore](up-hangs-after-restore.md) | After a restore, `up` waited and did not say why |
| [upgrade-command-loses-rejection](upgrade-command-loses-rejection.md) | A new command beside an old node condemned a sound database |
| [upgrade-keeps-miscompiled-cohort](upgrade-keeps-miscompiled-cohort.md) | A study that was pending at an upgrade kept the old release's cohort |
| [upgrade-repeats-old-restore](upgrade-repeats-old-restore.md) | An upgrade from 0.4.0 was taken for a restore |
| [upgrade-revives-ended-withdrawal](upgrade-revives-ended-withdrawal.md) | An upgrade revived a withdrawal that had ended |
| [upgrade-splits-arbiters](upgrade-splits-arbiters.md) | Coordinators with different arbiters did not hear each other |
| [upgraded-omop-site-repeats-refused](upgraded-omop-site-repeats-refused.md) | An upgraded site sent answers that it had kept from 0.5.0 |
| [utc-times-beside-dates](utc-times-beside-dates.md) | Times in UTC were some hours off a plain date |
| [variant-bounds-cap-other-outcome](variant-bounds-cap-other-outcome.md) | A variant's bounds in days capped a cost in dollars |
| [variant-death-becomes-composite](variant-death-becomes-composite.md) | A variant's `death = true` now adds to the set |
| [variant-drops-stop](variant-drops-stop.md) | A variant reset the neighbours of the key that it changed |
| [variant-exclude-widens-sites](variant-exclude-widens-sites.md) | Excluding a hospital added others |
| [variant-label-renames-other-outcomes](variant-label-renames-other-outcomes.md) | A variant's label renamed every outcome |
| [variant-overwrites-outcome-concepts](variant-overwrites-outcome-concepts.md) | "kidney, narrow" was a study of heart failure |
| [variant-set-is-widened](variant-set-is-widened.md) | A variant that narrowed a concept set kept the whole of it |
| [warning-at-least-none](warning-at-least-none.md) | "At least 0%" were followed to the horizon |
| [warning-blames-coding-of-controls](warning-blames-coding-of-controls.md) | A warning blamed the coding of sound negative controls |
| [washout-singles-out-a-patient](washout-singles-out-a-patient.md) | A small OMOP hospital's budget held a week of ordinary studies |
| [wide-study-refused-late](wide-study-refused-late.md) | A study that was too wide failed only after the sites had begun |
| [wider-bounds-blurred-the-rows](wider-bounds-blurred-the-rows.md) | Bounds that the Census widened put heavy noise on the count of rows |
| [withdrawn-disk-follows-rejoining](withdrawn-disk-follows-rejoining.md) | A disk that said "withdrawn" rejoined by itself |
| [year-of-birth-zero](year-of-birth-zero.md) | A year of birth of 0 made patients 2,000 years old |
| [zero-date-gives-everyone-the-outcome](zero-date-gives-everyone-the-outcome.md) | Day zero for the living gave everyone the outcome |

## From the last checks of 0.6.0

| Entry | Subject |
|---|---|
| [bar-on-a-full-disk](bar-on-a-full-disk.md) | A bar that was saved on a full disk did not reach the standby (L10) |
| [bar-on-stopped-machine-stays-there](bar-on-stopped-machine-stays-there.md) | `bar_on_stopped_machine_stays_there` (L13) |
| [blank-secondary-blamed-on-deaths](blank-secondary-blamed-on-deaths.md) | A secondary outcome's blanks were blamed on the competing event |
| [deaths-dated-by-month](deaths-dated-by-month.md) | `deaths_dated_by_month` (W78) |
| [exposures-with-no-length](exposures-with-no-length.md) | `exposures_with_no_length` (W78) |
| [late-points-drag-curve-down](late-points-drag-curve-down.md) | `late_points_drag_curve_down` (W75) |
| [later-death-competes-with-secondary](later-death-competes-with-secondary.md) | A later death competed with an outcome that was no longer followed |
| [limits-assumed-even-weights](limits-assumed-even-weights.md) | The limit on a patient assumed even weights |
| [old-file-lifts-later-bars](old-file-lifts-later-bars.md) | An old policy file lifted later bars (L12) |
| [omop-day-zero-in-the-west](omop-day-zero-in-the-west.md) | `omop_day_zero_in_the_west` (W78) |
| [omop-quoted-note-stops-site](omop-quoted-note-stops-site.md) | `omop_quoted_note_stops_site` (R26) |
| [outcomes-coded-after-death](outcomes-coded-after-death.md) | `outcomes_coded_after_death` (W78) |
| [prior-secondary-outcome-unbalances-arms](prior-secondary-outcome-unbalances-arms.md) | Leaving out earlier cases unbalanced a secondary outcome's arms |
| [racing-tests](racing-tests.md) | Three tests raced, and two checks were too lax |
| [restore-drops-offline-newcomer](restore-drops-offline-newcomer.md) | `restore_drops_offline_newcomer` (W77) |
| [same-day-events-are-censored](same-day-events-are-censored.md) | `same_day_events_are_censored` (W79) |
| [screen-arm-of-blanks-is-empty](screen-arm-of-blanks-is-empty.md) | `screen_arm_of_blanks_is_empty` (R27) |
| [screen-landmark-swaps-arms](screen-landmark-swaps-arms.md) | `screen_landmark_swaps_arms` (W74) |
| [short-courses-replan-for-ever](short-courses-replan-for-ever.md) | `short_courses_replan_for_ever` |
| [start-noted-in-another-history](start-noted-in-another-history.md) | A count from an old disk could be written to the true ledger |
| [stays-with-no-end](stays-with-no-end.md) | `stays_with_no_end` (W78) |
| [concept-relationship-stops-site](concept-relationship-stops-site.md) | `concept_relationship_stops_site` |
| [folder-of-text-files-is-no-site](folder-of-text-files-is-no-site.md) | `folder_of_text_files_is_no_site` |
| [four-mismatches-with-libraries](four-mismatches-with-libraries.md) | Wide decimals, brackets in a folder's name, two errors of PostgreSQL, and `tzdata` |
| [overlapping-part-passes-for-backup](overlapping-part-passes-for-backup.md) | `overlapping_part_passes_for_backup` (W73) |
| [three-bands-refused](three-bands-refused.md) | `three_bands_refused` |
| [thousands-points-read-as-decimals](thousands-points-read-as-decimals.md) | `thousands_points_read_as_decimals` (W80) |
| [second-census-lost-the-models](second-census-lost-the-models.md) | A Census that was repeated at every site lost the models |
| [eased-check-of-what-sums-tell](eased-check-of-what-sums-tell.md) | The check of what the sums tell had stopped drawing noise |
| [console-runs-another-study](console-runs-another-study.md) | The console ran, or named, a study other than the one asked |
| [loose-expected-failures](loose-expected-failures.md) | Expected failures of estimates could never fail, and five checks had been eased |
| [three-tests-that-noise-decided](three-tests-that-noise-decided.md) | Three tests that one draw of the noise decided (P42) |
| [little-noise-drops-the-history](little-noise-drops-the-history.md) | `little_noise_drops_the_history` |
| [first-gradient-stated-half-its-noise](first-gradient-stated-half-its-noise.md) | The sparse model's first gradient stated half of its noise |
| [raised-noise-drops-a-site](raised-noise-drops-a-site.md) | A site that raised its noise was dropped |
| [raised-noise-miscounts-rows](raised-noise-miscounts-rows.md) | A site that raised its noise misstated its rows |
| [stand-in-refusal-is-recovered](stand-in-refusal-is-recovered.md) | A site that rejoined said that it had lost its record |
| [sitting-out-is-charged-on-recovery](sitting-out-is-charged-on-recovery.md) | A site that lost its record was charged for sitting out |

## Bugs of 0.7.0, and of its fixes

| Entry | Bug |
|---|---|
| [absent-secondary-column-blocks-the-study](absent-secondary-column-blocks-the-study.md) | A study waited for the only hospital that recorded a secondary outcome |
| [approved-is-not-what-was-shown](approved-is-not-what-was-shown.md) | What was approved was not what was shown |
| [atlas-sets-skipped-the-account](atlas-sets-skipped-the-account.md) | ATLAS definitions skipped the account of values and visits |
| [bare-errors-in-the-client](bare-errors-in-the-client.md) | Two calls of the Python client raised bare errors |
| [barred-records-were-read](barred-records-were-read.md) | Barred records were read |
| [bias-check-passes-confounded-strata](bias-check-passes-confounded-strata.md) | The check of bias passed a study whose interval had moved by seven standard errors |
| [blanks-in-a-rare-arm](blanks-in-a-rare-arm.md) | Blanks in a rare arm were hardly weighted for |
| [calibration-forgets-the-imbalance](calibration-forgets-the-imbalance.md) | Calibration centred a moved interval on its estimate again |
| [cancelled-studies-jam-a-site](cancelled-studies-jam-a-site.md) | Cancelled studies kept a site's threads, and large definitions could not be run |
| [cancelled-study-compiles-for-30-s](cancelled-study-compiles-for-30-s.md) | A cancelled study went on compiling for 30 s |
| [censoring-at-discharge-inflated-deaths](censoring-at-discharge-inflated-deaths.md) | Censoring at discharge inflated deaths in hospital |
| [censoring-read-the-future](censoring-read-the-future.md) | Censoring read the future |
| [census-of-unfitted-models](census-of-unfitted-models.md) | A study whose fits were all lost failed with a KeyError |
| [cohort-over-the-disk-limit](cohort-over-the-disk-limit.md) | A cohort that passed `disk_mb` was compiled for ever |
| [composite-takes-one-events-time](composite-takes-one-events-time.md) | A composite outcome of a series took the time of one of its events |
| [contrast-shrinks-the-allowance](contrast-shrinks-the-allowance.md) | A large subgroup's contrast magnified the bias, and not its allowance |
| [control-confounds-the-main-outcome](control-confounds-the-main-outcome.md) | Adding a negative control confounded the main outcome |
| [copies-count-by-rows](copies-count-by-rows.md) | Copies widened every figure by their share of the rows |
| [copies-of-a-set-read-one-patient](copies-of-a-set-read-one-patient.md) | Copies of a set, and copies of a design, averaged the noise away |
| [counts-whose-first-record-changes-treatment](counts-whose-first-record-changes-treatment.md) | A count is biased if its first record prevents or ends the treatment |
| [covariate-as-outcome-makes-an-outage](covariate-as-outcome-makes-an-outage.md) | A covariate that is also a secondary outcome makes a false outage (W162, open) |
| [curve-collapses-near-certainty](curve-collapses-near-certainty.md) | A curve's interval collapsed once nearly everyone had had the event |
| [curves-ignore-large-clusters](curves-ignore-large-clusters.md) | A level with large clusters gets too narrow a curve |
| [dated-second-export](dated-second-export.md) | A second export doubled the rows |
| [day-0-records-foretell-a-start](day-0-records-foretell-a-start.md) | Records that came with an outcome on day 0 foretold a start (J5) |
| [dead-export-passed-for-renamed](dead-export-passed-for-renamed.md) | A dead export passed for a renamed one |
| [delta-failed-checksums](delta-failed-checksums.md) | A Delta table's damaged page was read as data |
| [derived-outcome-of-an-absent-site](derived-outcome-of-an-absent-site.md) | A study waits for the only hospital that can derive a secondary outcome |
| [derived-washout-keeps-the-treated](derived-washout-keeps-the-treated.md) | A derived washout keeps patients who are on the drug (W160) |
| [differing-slopes-pass-for-a-miscoded-outcome](differing-slopes-pass-for-a-miscoded-outcome.md) | A sound site whose slopes differ is left out of a further outcome |
| [drivers-misread-postgres-types](drivers-misread-postgres-types.md) | ADBC and ODBC misread PostgreSQL's types |
| [dry-run-leaves-out-the-largest-hospital](dry-run-leaves-out-the-largest-hospital.md) | A dry run left out the largest hospital as a straggler |
| [duckdb-days-in-utc](duckdb-days-in-utc.md) | A DuckDB query took days in UTC |
| [duckdb-file-named-as-its-schema](duckdb-file-named-as-its-schema.md) | `cdm.duckdb` could not have a schema `cdm` |
| [duckdb-fixed-memory](duckdb-fixed-memory.md) | A DuckDB query had 256 MiB, whatever the policy |
| [duckdb-log-behind-a-link](duckdb-log-behind-a-link.md) | A change to a linked DuckDB file went unseen |
| [earlier-treatment-was-ignored](earlier-treatment-was-ignored.md) | An entry study ignored earlier use of its treatment |
| [early-sites-declarations-are-dropped](early-sites-declarations-are-dropped.md) | A hospital that upgraded before the coordinators lost its declarations |
| [ends-of-stays-and-periods-were-trusted](ends-of-stays-and-periods-were-trusted.md) | Stays that the export closed, and periods that end at the last visit, were trusted |
| [entry-event-was-its-own-discharge](entry-event-was-its-own-discharge.md) | A diagnosis, or a refined visit, was its own discharge |
| [equal-hospitals-averages-bias-away](equal-hospitals-averages-bias-away.md) | The mean over hospitals took a shared allowance for independent errors |
| [export-under-way-ended-node](export-under-way-ended-node.md) | An export that was under way ended the node |
| [failed-refresh-never-told-studies](failed-refresh-never-told-studies.md) | A failed refresh never reached the studies |
| [few-flags-look-like-copies](few-flags-look-like-copies.md) | Tables of a few flags were taken for copies |
| [filler-beside-a-named-few](filler-beside-a-named-few.md) | A filler of ones passed when noise named the few true zeros |
| [formulas-quantiles](formulas-quantiles.md) | A formula's quantiles showed one patient |
| [further-outcome-changed-the-outages](further-outcome-changed-the-outages.md) | A secondary outcome changed which outages were found |
| [further-time-selects-at-a-landmark](further-time-selects-at-a-landmark.md) | A further outcome's time chose its patients at a landmark |
| [grace-loses-early-secondary-events](grace-loses-early-secondary-events.md) | A grace period lost a secondary outcome's early events |
| [grace-period-warns-of-unequal-deaths](grace-period-warns-of-unequal-deaths.md) | A grace period warns of deaths and loss that do not differ (W131, open) |
| [grace-weights-compound](grace-weights-compound.md) | The weights of a long grace period compounded |
| [held-site-answers-about-one-patient](held-site-answers-about-one-patient.md) | A site that had approved nothing told of one patient |
| [key-is-refused-after-upgrade](key-is-refused-after-upgrade.md) | A key of 0.6.0 got 409 after the upgrade |
| [landmark-adjusts-for-an-early-effect](landmark-adjusts-for-an-early-effect.md) | With a landmark, further outcomes were adjusted for an effect of the drug |
| [landmark-selects-by-stop-time](landmark-selects-by-stop-time.md) | With a landmark, a column for follow-up chose the cohort |
| [late-refills-decided-the-baseline](late-refills-decided-the-baseline.md) | A later refill decided an arm, the cohort or a covariate |
| [late-site-gets-task-of-old-plan](late-site-gets-task-of-old-plan.md) | A late hospital was handed a replaced plan's task for ever |
| [like-sites-match-the-same-controls](like-sites-match-the-same-controls.md) | Hospitals with no identifiers all matched the same controls |
| [limit-on-all-sets-refuses-a-study](limit-on-all-sets-refuses-a-study.md) | A limit on all concept sets refused a study that 0.7.0 ran |
| [loading-counts-barred-records](loading-counts-barred-records.md) | Figures of loading count barred records (K32, open) |
| [lone-site-is-said-to-differ](lone-site-is-said-to-differ.md) | A study of one hospital warned that the sites' effects differ |
| [long-number-freezes-coordinators](long-number-freezes-coordinators.md) | A long number froze every coordinator |
| [loss-after-the-main-outcome](loss-after-the-main-outcome.md) | Loss after the main outcome was not weighted for by the history |
| [loss-in-a-grace-period-biased-risks](loss-in-a-grace-period-biased-risks.md) | Loss within a grace period biased the risks, and the effect |
| [many-codes](many-codes.md) | A covariate with many codes added a bias, and did not correct loss |
| [matched-subgroup-stays-confounded](matched-subgroup-stays-confounded.md) | A matched subgroup kept the whole cohort's matches |
| [matching-fails-the-coverage-rule](matching-fails-the-coverage-rule.md) | The coverage rule set matched rows against whole cohorts |
| [matching-misses-own-wards](matching-misses-own-wards.md) | Matching and strata missed each hospital's own prescribing (W90) |
| [max-age-ignored-for-one-file](max-age-ignored-for-one-file.md) | `max_age_hours` was ignored for one file |
| [measure-keeps-the-dead-of-day-0](measure-keeps-the-dead-of-day-0.md) | A measure kept those who died on a landmark of day 0 |
| [measures-lost-with-their-events](measures-lost-with-their-events.md) | A measure that counts records was biased by loss |
| [memory-grows-with-size](memory-grows-with-size.md) | Designs whose memory or disk grows with a site's size (open) |
| [merged-late-site-skips-misfit-check](merged-late-site-skips-misfit-check.md) | A late site entered a version with no check of its plan |
| [missing-code-with-decimals](missing-code-with-decimals.md) | An OMOP code for a blank was a value if it had decimals |
| [missing-measure-ignores-the-history](missing-measure-ignores-the-history.md) | The history did not say who lacked a measure |
| [new-disks-in-turn-lose-envelopes](new-disks-in-turn-lose-envelopes.md) | A new disk for each coordinator in turn lost a published study's envelopes |
| [new-plan-strands-the-queue](new-plan-strands-the-queue.md) | A new plan took the last place in the queue and never handed it on |
| [new-plan-waits-for-a-site-in-no-version](new-plan-waits-for-a-site-in-no-version.md) | A new plan waited for an offline site that was in no version |
| [newcomer-stands-in-for-a-lost-site](newcomer-stands-in-for-a-lost-site.md) | A restore took a newcomer for the hospital that it had lost |
| [noise-hides-a-left-joined-flag](noise-hides-a-left-joined-flag.md) | Noise hid a left-joined flag, so an absent site's cohort was bounded far too low |
| [odbc-holds-the-whole-table](odbc-holds-the-whole-table.md) | By ODBC, memory grew with the table |
| [odbc-misses-materialized-views](odbc-misses-materialized-views.md) | By ODBC, a materialized view counted as absent |
| [old-refresh-fault-dropped-site](old-refresh-fault-dropped-site.md) | A mended fault dropped the site from later studies |
| [old-registration-hides-a-cohort](old-registration-hides-a-cohort.md) | An earlier release's counts of concepts bounded a cohort too low |
| [old-witnesses-hide-a-lost-site](old-witnesses-hide-a-lost-site.md) | Sites of an earlier release seemed to prove that no site was lost |
| [older-atlas-exports-were-refused](older-atlas-exports-were-refused.md) | Older ATLAS exports were refused, and two keys did nothing |
| [oldest-pyarrow](oldest-pyarrow.md) | The README's study failed with the lowest pyarrow |
| [one-barred-record-declines-an-era](one-barred-record-declines-an-era.md) | One barred record declines a concept's eras (R60, open) |
| [one-character-hides-held-studies](one-character-hides-held-studies.md) | One character in a title hid every held study |
| [outcomes-moved-the-entry-stay](outcomes-moved-the-entry-stay.md) | One outcome moved the entry stay, or let transfers count in another |
| [parsers-outgrow-their-text](parsers-outgrow-their-text.md) | Small studies that took a coordinator minutes to read |
| [proxy-blank-in-one-arm](proxy-blank-in-one-arm.md) | An outcome proxy that one arm seldom had biased the effect |
| [proxy-read-the-outcome](proxy-read-the-outcome.md) | A proxy read the outcome, and a `next` set in a cohort read nothing |
| [recalled-summary-still-leaves](recalled-summary-still-leaves.md) | A summary went on leaving after a withdrawal |
| [refusal-of-old-plan-stands](refusal-of-old-plan-stands.md) | A site that restarted during the plan made for it was left out for good |
| [refused-export-was-studied](refused-export-was-studied.md) | A refused export was studied |
| [rehearsal-revoked-in-the-real-network](rehearsal-revoked-in-the-real-network.md) | A revocation in a rehearsal took effect in the real network |
| [rejection-is-logged-as-a-lost-record](rejection-is-logged-as-a-lost-record.md) | A rejection came back as a refusal that the site had never sent |
| [rejoined-hospital-vanishes-in-a-restore](rejoined-hospital-vanishes-in-a-restore.md) | A restore dropped an offline hospital that had come back since the backup |
| [rematched-controls-left-out-of-the-move](rematched-controls-left-out-of-the-move.md) | With matching, a further outcome allowed for a third of what a subgroup confounds |
| [replaced-table-took-the-next-unit](replaced-table-took-the-next-unit.md) | A running study read a hospital's old table by the unit of its new one |
| [restart-gives-the-whole-backlog-a-place](restart-gives-the-whole-backlog-a-place.md) | After a restart the whole backlog ran at once |
| [restore-shrinks-a-grown-hospital](restore-shrinks-a-grown-hospital.md) | After a restore, a hospital counted at the size that it had in the backup |
| [restricted-mean-takes-the-horizons-allowance](restricted-mean-takes-the-horizons-allowance.md) | The curves allowed only for the bias at the horizon |
| [return-lost-with-no-witness](return-lost-with-no-witness.md) | With no site running, a restore lost a hospital's return |
| [returning-patients-pass-for-second-export](returning-patients-pass-for-second-export.md) | Patients who return each year passed for a second export |
| [reversed-secondary-outcome](reversed-secondary-outcome.md) | A hospital that reversed a secondary outcome stayed in it, unnamed |
| [rounding-doubles-rare-risks](rounding-doubles-rare-risks.md) | Rounding doubled the risk of a rare outcome in a large, light arm |
| [rows-ordered-by-their-outcome](rows-ordered-by-their-outcome.md) | Rows with no identifier were ordered by their own treatment and outcome |
| [sampled-stays-lowered-readmission](sampled-stays-lowered-readmission.md) | A sample of a patient's stays lowered the risk of readmission |
| [scales-read-one-patient](scales-read-one-patient.md) | Two lookbacks' scales showed the one patient between them |
| [second-authority-hides-a-hospital](second-authority-hides-a-hospital.md) | `network confirm` went on without a hospital that the witnesses knew of |
| [second-check-undid-draft](second-check-undid-draft.md) | A second check undid a corrected draft |
| [second-plan-spends-the-budget-again](second-plan-spends-the-budget-again.md) | A second plan spends the budget again, and a hospital then sits out (K33, open) |
| [secondary-outcome-hides-no-overlap](secondary-outcome-hides-no-overlap.md) | A secondary outcome ignored a lack of overlap in its own patients |
| [secondary-outcomes-prior-cases](secondary-outcomes-prior-cases.md) | A secondary outcome's own prior cases confound it |
| [secondary-rests-on-lacking-sites](secondary-rests-on-lacking-sites.md) | An outcome that only a lacking hospital records was far off, unremarked |
| [series-outcome-takes-anothers-time](series-outcome-takes-anothers-time.md) | An outcome of a series took another event's time |
| [seven-coordinators-lose-the-fits](seven-coordinators-lose-the-fits.md) | With seven coordinators, a large sealed summary was refused |
| [short-pause-began-the-whole-queue](short-pause-began-the-whole-queue.md) | After a short pause, hospitals began the whole queue before they finished any study |
| [short-withdrawals-use-up-the-plans](short-withdrawals-use-up-the-plans.md) | Short withdrawals failed a study, as if no plan could suit it |
| [small-strata-narrow-the-interval](small-strata-narrow-the-interval.md) | Strata that lacked an arm made intervals too narrow |
| [sqlite-table-named-n](sqlite-table-named-n.md) | A SQLite table named `n` could not be read |
| [sqlite-typed-by-its-first-rows](sqlite-typed-by-its-first-rows.md) | SQLite's columns were typed by their first rows |
| [standby-refused-a-covered-study](standby-refused-a-covered-study.md) | A standby refused a study that the first machine held |
| [stated-date-on-wrong-rows](stated-date-on-wrong-rows.md) | A stated extract date went to the wrong rows |
| [stopped-network-raises-no-alert](stopped-network-raises-no-alert.md) | A network that old disks had stopped looked ready to Prometheus |
| [strata-leave-hospital-ratios-confounded](strata-leave-hospital-ratios-confounded.md) | A hospital's ratios ignored the imbalance that strata leave |
| [subgroup-at-a-lacking-site](subgroup-at-a-lacking-site.md) | A subgroup at a hospital that lacks a confounder got the network's small allowance |
| [subgroup-confounds-a-secondary-outcome](subgroup-confounds-a-secondary-outcome.md) | A subgroup's confounding was allowed for in the main outcome alone |
| [task-that-runs-alone-blocks-others](task-that-runs-alone-blocks-others.md) | A task that runs alone blocks other analysts (N8, open) |
| [threshold-on-a-ratio](threshold-on-a-ratio.md) | A threshold on a ratio stays in the estimate (open, W116) |
| [unanswered-histories-were-left-out](unanswered-histories-were-left-out.md) | A study whose histories got no answers was published without them |
| [untimed-outcome-strips-times](untimed-outcome-strips-times.md) | An outcome that is not timed stripped the other events of their times |
| [untrue-words](untrue-words.md) | Reports and heat maps that say something untrue (open) |
| [upgraded-study-skips-declarations](upgraded-study-skips-declarations.md) | A study that was pending at an upgrade ignored every declaration |
| [vocabulary-part-skipped](vocabulary-part-skipped.md) | A refresh skipped a part of the vocabulary |
| [waiting-study-keeps-an-old-unit](waiting-study-keeps-an-old-unit.md) | A waiting study read a hospital's new table in its old unit |
| [warehouse-read-for-ever](warehouse-read-for-ever.md) | An edit made a site read its warehouse for ever |
| [washout-kept-patients-on-the-drug](washout-kept-patients-on-the-drug.md) | Leaving out recent users brought back those who were still on the drug |
| [whole-network-counts-rows](whole-network-counts-rows.md) | The range for the whole network counted an absent hospital by its rows |
| [zero-for-never-stopped](zero-for-never-stopped.md) | A 0 for "never stopped" hid every event |
| [zero-test-takes-the-main-time](zero-test-takes-the-main-time.md) | An outcome with `stroke = 0` takes the stroke's time (W161) |
