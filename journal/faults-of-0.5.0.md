# What became of 0.5.0's faults

The ids are those of the list of known bugs, and of [the known issues](../docs/known-issues.md). The testers were language models.

## Who checked what

Three testers tried 0.5.0 itself, and made 31 finds. One kept a record of 20,357 calls under 228 faults, in which nothing that was acknowledged was lost or changed.
Seven more each read a group of fixes, and tried it on real nodes. Most of their finds were new faults of the fixes. Fits in pages were tried only for their memory.

Three new testers then tried the whole of `86437834`, and made 34 finds. One recorded 21,778 calls under 181 faults, with 18 restores, and no acknowledged decision or estimate was lost.
Six more tried the fixes that followed, and made 26 finds.

Three more tried the whole of `9bf940c8`, and made 24 finds. One recorded 27,000 calls of 620 studies, with narrow links, 16 restores and upgrades, and found no promise broken in them. It eased its checker for versions that were planned again.
Six then tried the next fixes, and made 19 finds. Nobody has tried the last repairs of those finds. Nor has anyone tried the subgroups' models with OMOP tables, proxies or survival, the lasting noise of a registration, or the bound for follow-up that ends a day short.

`benchmarks.accuracy.every_figure` passed on 2,000 draws shortly before `9bf940c8`, with a least coverage of 94.8%. It skips the 34 studies that lost a sound site.

Not run on the final code: the accuracy benchmark, the promises' check with `--cold`, an hour of faults, and a long run of 1,000 sites. At `9bf940c8`, one study of 1,000 light sites published in 68 s under the rule of 80%. During the second the coordinators stopped answering in time, at low priority on a machine with a load of 125. The figures in `docs/accuracy.md` and `docs/performance.md` are mostly those of 0.5.0.

Three last testers tried `3e5f3fee`, and made 15 finds. One recorded 3,912 calls under 70 faults, which passed after it eased two of its checker's rules. Nobody tried the fixes that followed: their one tester only read some.
It named two deleted tests of ordinary work under the budget, which went with K29's cause, and a policy test whose equality became a membership. The test of a narrow link failed 1 run of 13, and the cause is not known.

At `3e5f3fee`, 323 of the 329 outside cases passed, and the two timed studies took 26.0 s (25.8 to 26.3) against 0.5.0's 22.2 (21.2 to 26.2). Later fixes were not timed. With them, negative controls covered 92 to 93% in 100 draws of `every_figure`.

## Tests that are less strict

The testers read the changes to existing tests, and named these.

| Test | What changed |
|---|---|
| The loaded test of a bad link | It keeps its 2 s on the new default arbiter. On etcd, that limit is now an expected failure |
| The simulator's "no needless doubt" | It is checked only at the end, with more excuses. It then passed 340 schedules |
| Tests of restores and old disks | Several now include the confirmation that the design asks of a person |
| `late_sites_only_add`, `versions_never_change`, `one_summary_a_site` | They allow a version that was planned again, and the summary of a site that was set aside |
| Digests against those of `run` | They are compared with a network that has the same secrets |
| A skewed confounder at many small sites | Four draws of the noise are pooled, against the same limit |
| A replaced site's estimate | Its limits must hold on three tables of four, and not on the first. A tester judged that about as strict |
| W2's expected failure | It is no longer strict, since it now passes on 16 of 24 draws of the noise |
| W62's expected failure | It is no longer strict, since it passes on 10 of 20 draws. A strict one was added |
| An old disk that reported a loss | It catches up on a decision, since a rewritten export no longer clears a loss |
| A contrast with a seldom treated rest | It failed, and now has 36 draws for 12, of which an eighth may miss, and a limit on the bias. A tester accepted that |
| Evenings saved in UTC, a former expected failure | It has another cohort, and requires the question |
| Many extracts, a former expected failure | It passes with a weaker assertion. The old one stays as K12's expected failure |
| Restoring backups of 0.1.0 and 0.2.0 | They now pass `adopt` (L4) |

Two new tests were also changed after they failed, and no tester read that. A replaced site's figures must now cover in three draws of four, where it was one of one. W46's expected failure has three draws, and is no longer strict.

## What the fixes cost

These are seconds for `fedeffect run` on synthetic hospitals: the median and range of three runs, on an idle machine with 32 cores.

| Hospitals | 0.5.0 | Now |
|---|---|---|
| `omop --scale 0.5` | 7.8 (7.4 to 9.4) | 9.7 (8.5 to 10.0) |
| `meridian --scale 0.1` | 15.9 (13.4 to 17.2) | 17.8 (16.1 to 18.1) |

Together they take 17% more time and 10% more computing, though the runs varied much. Eighty outcomes under poor follow-up take [two to five times the computing](one-score-for-timed-outcomes.md). [The largest sites](fits-in-pages.md) compute two to three times as much.

Over 580 random sound studies, the median widths were 1.00 to 1.02 times those of 0.5.0. That was before the fits in pages. These sound figures are well over 5% wider:

- With [a long tail of stays](limits-by-rehearsal.md), some secondary, subgroup and site figures, by 1.1 to 1.5 times. It is three times if patients differ lastingly in ways that no covariate explains.
- [A subgroup](subgroup-models.md) whose column predicts only the treatment, by 10%.
- Tiny sites with repeated rows, by 6%. In [nine other worlds](paths/paired_widths.py) of 20 draws, the medians at `3e5f3fee` were 0.98 to 1.02, lognormal costs among them.
- A study in which [a flag all but decides the treatment](bugs/limits-assumed-even-weights.md).
- Survival differences that are [much extrapolated](one-score-for-timed-outcomes.md), by 1.2 to 2 times.
- The whole network's range with [an absent site and a strong modifier](bugs/absent-site-with-unlike-patients.md), by two times.
- A site's own interval for [a very long tail](bugs/own-interval-ignores-the-bounds.md), by 35%.
- A version that [takes in a tiny late site](short-batches.md).

One guard is weaker. [A washout that is aimed at one patient](washouts-at-full-cost.md) is held after 8 to 15 studies of several outcomes, where 0.5.0 held it after 3.

## Every fault

The ids come first, then the outside cases, and then the testers' finds.

| Fault | State | Entry |
|---|---|---|
| L1 | Partly fixed. No party can tell the rest | [approval-beside-a-clone-is-dropped](bugs/approval-beside-a-clone-is-dropped.md) |
| L2 | Fixed | [withdrawn-disk-follows-rejoining](bugs/withdrawn-disk-follows-rejoining.md) |
| L3 | Partly fixed. No party can tell the rest | [reboots-with-a-site-down](reboots-with-a-site-down.md) |
| L4 | Fixed | [new-machine-takes-nameless-backup](bugs/new-machine-takes-nameless-backup.md) |
| L5 | Fixed | [rejection-stays-on-one-machine](bugs/rejection-stays-on-one-machine.md) |
| L6 | Fixed | [doubted-summaries-are-published](bugs/doubted-summaries-are-published.md) |
| L7 | Partly fixed. No party can tell the rest | [reboot-waits-for-an-operator](bugs/reboot-waits-for-an-operator.md) |
| L8 | Fixed | [form-typo-deletes-set](bugs/form-typo-deletes-set.md) |
| L9 | Fixed | [form-back-loses-text](bugs/form-back-loses-text.md) |
| L10 | Partly fixed | [bar-on-a-full-disk](bugs/bar-on-a-full-disk.md) |
| L11 | Partly fixed | [latest-disks-in-turn-are-set-aside](bugs/latest-disks-in-turn-are-set-aside.md) |
| L12 | Partly fixed | [old-file-lifts-later-bars](bugs/old-file-lifts-later-bars.md) |
| W1 | Fixed | [replaced-site-loses-its-risk](bugs/replaced-site-loses-its-risk.md) |
| W2 | Partly fixed | [likely-swap-not-allowed-for](bugs/likely-swap-not-allowed-for.md) |
| W3 | Open. An analysis of the pooled rows fails too | [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) |
| W4 | Cause removed. Two new draws cover 72 and 74 of 80, for a goal of 73 | [large-sites-intervals-too-narrow](bugs/large-sites-intervals-too-narrow.md) |
| W5 | Open. An analysis of the pooled rows fails too | [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) |
| W6 | Fixed | [high-risk-site-lacks-a-confounder](bugs/high-risk-site-lacks-a-confounder.md) |
| W7 | Fixed | [lacking-bias-stays-in-the-estimate](bugs/lacking-bias-stays-in-the-estimate.md) |
| W8 | Partly fixed | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| W9 | Open. An analysis of the pooled rows fails too | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| W10 | Fixed | [unseen-subgroup-confounds-own-slope](bugs/unseen-subgroup-confounds-own-slope.md) |
| W11 | Fixed | [noise-sets-the-bounds](bugs/noise-sets-the-bounds.md) |
| W12 | Tried and failed | [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) |
| W13 | Did not reproduce, and has no expected failure |  |
| W14 | Open. An analysis of the pooled rows fails too | [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) |
| W15 | Open, and measured | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W16 | Tried and failed | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W17 | Partly fixed | [curved-bridges-have-no-allowance](bugs/curved-bridges-have-no-allowance.md) |
| W18 | Open. An analysis of the pooled rows fails too | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W19 | Partly fixed | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W20 | Partly fixed | [own-interval-ignores-the-bounds](bugs/own-interval-ignores-the-bounds.md) |
| W21 | Open. An analysis of the pooled rows fails too | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| W22 | Partly fixed | [sites-own-bends-unseen](bugs/sites-own-bends-unseen.md) |
| W23 | Partly fixed | [absent-site-with-unlike-patients](bugs/absent-site-with-unlike-patients.md) |
| W24 | Fixed | [replaced-site-loses-its-risk](bugs/replaced-site-loses-its-risk.md) |
| W25 | Fixed | [long-identifier-of-unknown-name](bugs/long-identifier-of-unknown-name.md) |
| W26 | Fixed | [record-id-displaced-hashed-mrn](bugs/record-id-displaced-hashed-mrn.md) |
| W27 | Open, and measured | [look-alike-tables](look-alike-tables.md) |
| W28 | Open. A sound table can have the same values | [look-alike-tables](look-alike-tables.md) |
| W29 | Open. A sound table can have the same values | [look-alike-tables](look-alike-tables.md) |
| W30 | Partly fixed | [file-cut-at-a-row-passes](bugs/file-cut-at-a-row-passes.md) |
| W31 | Partly fixed | [far-values-of-a-few-are-cut](bugs/far-values-of-a-few-are-cut.md) |
| W32 | Fixed | [on-treatment-risk-where-nearly-all-stop](bugs/on-treatment-risk-where-nearly-all-stop.md) |
| W33 | Fixed | [omop-feed-thins-to-a-trickle](bugs/omop-feed-thins-to-a-trickle.md) |
| W34 | Partly fixed | [tables-that-look-alike](tables-that-look-alike.md) |
| W35 | Fixed | [every-omop-site-bars-something](bugs/every-omop-site-bars-something.md) |
| W36 | Open. An analysis of the pooled rows fails too | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| W37 | Tried and failed | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| W38 | Partly fixed | [large-faulty-sites-pass-for-a-family](bugs/large-faulty-sites-pass-for-a-family.md) |
| W39 | Did not reproduce |  |
| W40 | Open, and measured | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W41 | Did not reproduce. Its OMOP sites were not run again | [limit-fell-on-late-events](bugs/limit-fell-on-late-events.md) |
| W42 | Did not reproduce | [outcomes-measured-again](outcomes-measured-again.md) |
| W43 | Fixed | [short-sites-shared-one-multiple](bugs/short-sites-shared-one-multiple.md) |
| W44 | Fixed | [subgroup-by-a-secondary-outcome](bugs/subgroup-by-a-secondary-outcome.md) |
| W45 | Fixed | [deaths-after-the-main-outcome](bugs/deaths-after-the-main-outcome.md) |
| W46 | Partly fixed | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| W47 | Partly fixed | [partly-known-traits-distort-profiles](bugs/partly-known-traits-distort-profiles.md) |
| W48 | Did not reproduce |  |
| W49 | Open, and measured | [look-alike-tables](look-alike-tables.md) |
| W50 | Partly fixed | [common-exclusion-of-zeros](bugs/common-exclusion-of-zeros.md) |
| W51 | Partly fixed | [look-alike-tables](look-alike-tables.md) |
| W52 | Partly fixed | [few-blanks-in-one-arm](bugs/few-blanks-in-one-arm.md) |
| W53 | Partly fixed | [proxies-compare-unlike-patients](bugs/proxies-compare-unlike-patients.md) |
| W54 | Open. [A fix](paths/unmerged-faulty-omop-sites.patch) is unmerged |  |
| W55 | Tried and failed | [confounding-beside-pooled-rows](confounding-beside-pooled-rows.md) |
| W56 | Did not reproduce |  |
| W57 | Fixed | [dear-hospital-is-discordant](bugs/dear-hospital-is-discordant.md) |
| W58 | Fixed | [form-label-outlives-drug](bugs/form-label-outlives-drug.md) |
| W59 | Fixed | [form-class-misnamed](bugs/form-class-misnamed.md) |
| W60 | Fixed | [form-ignores-search](bugs/form-ignores-search.md) |
| W61 | Fixed | [count-hides-absent-hospital](bugs/count-hides-absent-hospital.md) |
| W62 | Partly fixed | [a-handful-of-frequent-patients](bugs/a-handful-of-frequent-patients.md) |
| W63 | Partly fixed | [competing-deaths-of-nobody-pass](bugs/competing-deaths-of-nobody-pass.md) |
| W64 | Fixed | [predict-subtracts-clock-times](bugs/predict-subtracts-clock-times.md) |
| W65 | Partly fixed | [tables-that-look-alike](tables-that-look-alike.md) |
| W66 | Partly fixed | [utc-times-beside-dates](bugs/utc-times-beside-dates.md) |
| W67 | Fixed | [subgroup-unknown-to-the-models](bugs/subgroup-unknown-to-the-models.md) |
| W68 | Open. No fix was built | [tables-that-look-alike](tables-that-look-alike.md) |
| W69 | Partly fixed | [tables-that-look-alike](tables-that-look-alike.md) |
| W70 | Open. [A partial fix](paths/unmerged-faulty-omop-sites.patch) is unmerged |  |
| W71 | Fixed |  |
| W72 | Fixed but for profiles | [models-for-each-subgroup-column](models-for-each-subgroup-column.md) |
| W73 | Partly fixed |  |
| K1 | Partly fixed | [fitting-rounds-are-free](bugs/fitting-rounds-are-free.md) |
| K2 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K3 | Partly fixed | [open-privacy-holes](open-privacy-holes.md) |
| K4 | Fixed | [old-sites-have-no-secret](bugs/old-sites-have-no-secret.md) |
| K5 | Partly fixed | [open-privacy-holes](open-privacy-holes.md) |
| K6 | Partly fixed | [during-set-is-not-linked](bugs/during-set-is-not-linked.md) |
| K7 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K8 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K9 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K10 | Open. No fix was built | [noise-faults-left-open](noise-faults-left-open.md) |
| K11 | Fixed | [sealed-study-told-more](bugs/sealed-study-told-more.md) |
| K12 | Partly fixed | [many-extracts-average-the-noise](bugs/many-extracts-average-the-noise.md) |
| K13 | Open. No fix was built, and has no expected failure | [open-privacy-holes](open-privacy-holes.md) |
| K14 | Open. No fix was built | [open-privacy-holes](open-privacy-holes.md) |
| K15 | Tried and failed | [a-request-sets-its-own-noise](bugs/a-request-sets-its-own-noise.md) |
| K16 | Open. No fix was built | [open-privacy-holes](open-privacy-holes.md) |
| K17 | Fixed | [envelope-keys-never-rotate](bugs/envelope-keys-never-rotate.md) |
| K18 | Fixed | [holder-takes-askers-word](bugs/holder-takes-askers-word.md) |
| K19 | Fixed | [old-sites-have-no-secret](bugs/old-sites-have-no-secret.md) |
| K20 | Partly fixed | [open-privacy-holes](open-privacy-holes.md) |
| K21 | Partly fixed | [noise-faults-left-open](noise-faults-left-open.md) |
| K22 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K23 | Tried and failed | [open-privacy-holes](open-privacy-holes.md) |
| K24 | Partly fixed | [answer-counted-after-takeover](bugs/answer-counted-after-takeover.md) |
| K25 | Fixed | [lax-noise-is-rounded-away](bugs/lax-noise-is-rounded-away.md) |
| K26 | Open. No fix was built | [open-privacy-holes](open-privacy-holes.md) |
| K27 | Not reached | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| K28 | Fixed | [policy-typo-and-restart-hands-over](bugs/policy-typo-and-restart-hands-over.md) |
| K29 | Fixed, by undoing its cause | [crowd-credited-to-lone-total](bugs/crowd-credited-to-lone-total.md) |
| H1 | Fixed | [stuck-machine-covers-for-ever](bugs/stuck-machine-covers-for-ever.md) |
| H2 | Not reached, and has no expected failure |  |
| H3 | Not reached, and has no expected failure |  |
| H4 | Not reached | [waits-left-open](waits-left-open.md) |
| H5 | Not reached, and has no expected failure |  |
| H6 | Partly fixed | [bad-link-pauses-every-write](bugs/bad-link-pauses-every-write.md) |
| H7 | Not reached | [waits-left-open](waits-left-open.md) |
| H8 | Not reached | [waits-left-open](waits-left-open.md) |
| H9 | Fixed | [outage-begins-whole-queue](bugs/outage-begins-whole-queue.md) |
| H10 | Fixed | [doomed-study-waits-for-tiny-site](bugs/doomed-study-waits-for-tiny-site.md) |
| H11 | Fixed | [impossible-sums-fail-study](bugs/impossible-sums-fail-study.md) |
| H12 | Open, and measured, and has no expected failure | [waits-left-open](waits-left-open.md) |
| H13 | Partly fixed | [restart-beside-dead-coordinator](bugs/restart-beside-dead-coordinator.md) |
| H14 | Not reached, and has no expected failure |  |
| H15 | Partly fixed | [bad-link-pauses-every-write](bugs/bad-link-pauses-every-write.md) |
| H16 | Not reached, and has no expected failure |  |
| H17 | Not reached | [waits-left-open](waits-left-open.md) |
| H18 | Did not reproduce | [empty-data-folder-exits](bugs/empty-data-folder-exits.md) |
| H19 | Did not reproduce, and has no expected failure | [waits-left-open](waits-left-open.md) |
| H20 | Not reached, and has no expected failure |  |
| H21 | Fixed | [pin-is-not-synced](bugs/pin-is-not-synced.md) |
| H22 | Fixed | [upgrade-splits-arbiters](bugs/upgrade-splits-arbiters.md) |
| H23 | Fixed | [quick-second-restore](bugs/quick-second-restore.md) |
| H24 | Partly fixed | [revision-drops-refreshed-contributor](bugs/revision-drops-refreshed-contributor.md) |
| R1 | Fixed for up to five coordinators | [resized-network-drops-small-late-site](bugs/resized-network-drops-small-late-site.md) |
| R2 | Open. A sound table can have the same values | [look-alike-tables](look-alike-tables.md) |
| R3 | Fixed | [counted-columns-taken-for-a-patient](bugs/counted-columns-taken-for-a-patient.md) |
| R4 | Fixed | [rare-sibling-taken-for-a-slip](bugs/rare-sibling-taken-for-a-slip.md) |
| R5 | Not reached | [waits-left-open](waits-left-open.md) |
| R6 | Partly fixed | [omitted-site-counted-in-subgroup](bugs/omitted-site-counted-in-subgroup.md) |
| R7 | Fixed for a standby | [standby-charges-the-most](bugs/standby-charges-the-most.md) |
| R8 | Partly fixed | [other-hospitals-hid-nobody](bugs/other-hospitals-hid-nobody.md) |
| R9 | Partly fixed | [idle-site-registers-half-reload](bugs/idle-site-registers-half-reload.md) |
| R10 | Open. A sound table can have the same values | [flags-that-end-in-zeros](bugs/flags-that-end-in-zeros.md) |
| R11 | Open. No fix was built | [file-times-left](file-times-left.md) |
| R12 | Fixed | [high-risk-site-lacks-a-confounder](bugs/high-risk-site-lacks-a-confounder.md) |
| R13 | Did not reproduce |  |
| R14 | Fixed | [cents-get-a-cheap-site-refused](bugs/cents-get-a-cheap-site-refused.md) |
| R15 | Partly fixed | [miscoded-secondary-outcome-drops-its-site](bugs/miscoded-secondary-outcome-drops-its-site.md) |
| R16 | Not reached | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| R17 | Partly fixed | [resized-network-drops-small-late-site](bugs/resized-network-drops-small-late-site.md) |
| R18 | Partly fixed | [wide-study-refused-late](bugs/wide-study-refused-late.md) |
| R19 | Not reached |  |
| R20 | Partly fixed | [high-hazard-taken-for-other-units](bugs/high-hazard-taken-for-other-units.md) |
| R21 | Fixed | [impossible-sums-fail-study](bugs/impossible-sums-fail-study.md) |
| R22 | Fixed | [repeat-stays-make-age-a-code](bugs/repeat-stays-make-age-a-code.md) |
| R23 | Open. No fix was built | [tables-that-look-alike](tables-that-look-alike.md) |
| R24 | Open. No fix was built |  |
| R25 | Open |  |
| P1 | Fixed | [slow-sites-hide-a-narrow-link](bugs/slow-sites-hide-a-narrow-link.md) |
| P2 | Not reached |  |
| P3 | Not reached, and has no expected failure |  |
| P4 | Not reached |  |
| P5 | Not reached |  |
| P6 | Not reached | [profiles-beside-pooled-rows](profiles-beside-pooled-rows.md) |
| P7 | Partly fixed | [costly-centre-taken-for-other-units](bugs/costly-centre-taken-for-other-units.md) |
| P8 | Not reached |  |
| P9 | Open, and measured | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| P10 | Fixed | [filler-of-ones-called-reversed](bugs/filler-of-ones-called-reversed.md) |
| P11 | Open, and measured | [look-alike-tables](look-alike-tables.md) |
| P12 | Not reached |  |
| P13 | Not reached |  |
| P14 | Not reached |  |
| P15 | Not reached |  |
| P16 | Partly fixed | [a-day-short-of-the-horizon](bugs/a-day-short-of-the-horizon.md) |
| P17 | Not reached, and has no expected failure |  |
| P18 | Not reached |  |
| P19 | Open. No fix was built | [noise-faults-left-open](noise-faults-left-open.md) |
| P20 | Open, and measured | [noise-faults-left-open](noise-faults-left-open.md) |
| P21 | Fixed | [large-site-interval-too-wide](bugs/large-site-interval-too-wide.md) |
| P22 | Tried and failed | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| P23 | Not reached |  |
| P24 | Did not reproduce | [outcomes-measured-again](outcomes-measured-again.md) |
| P25 | Open, and measured | [outcomes-measured-again](outcomes-measured-again.md) |
| P26 | Not reached |  |
| P27 | Not reached | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| P28 | Not reached |  |
| P29 | Not reached, and has no expected failure |  |
| P30 | Did not reproduce | [fit-cohort-is-dropped](bugs/fit-cohort-is-dropped.md) |
| P31 | Tried and failed |  |
| P32 | Not reached, and has no expected failure |  |
| P33 | Open. No fix was built | [sound-label-is-hidden](bugs/sound-label-is-hidden.md) |
| P34 | Not reached |  |
| P35 | Fixed | [series-page-hides-delay](bugs/series-page-hides-delay.md) |
| P36 | Fixed | [empty-count-offers-submission](bugs/empty-count-offers-submission.md) |
| P37 | Partly fixed | [form-advice-does-not-work](bugs/form-advice-does-not-work.md) |
| P38 | Partly fixed | [console-omop-pages-say-little](bugs/console-omop-pages-say-little.md) |
| P39 | Fixed | [frequent-patients-drown-subgroups](bugs/frequent-patients-drown-subgroups.md) |
| P40 | Fixed | [seldom-ordered-lab-widens-headline](bugs/seldom-ordered-lab-widens-headline.md) |
| P41 | Fixed | [cluster-covariates-destroy-overlap](bugs/cluster-covariates-destroy-overlap.md) |
| T1 | Restored, with no change to the product | [small-swapped-site-test](bugs/small-swapped-site-test.md) |
| T2 | Restored | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| T3 | Partly fixed | [limits-of-pooled-rows](limits-of-pooled-rows.md) |
| T4 | Restored. One study of 1,000 sites published under it |  |
| T5 | Restored for the default arbiter | [bad-link-pauses-every-write](bugs/bad-link-pauses-every-write.md) |
| T6 | Restored for the default arbiter | [bad-link-pauses-every-write](bugs/bad-link-pauses-every-write.md) |
| T7 | Restored |  |
| T8 | Restored | [high-risk-site-lacks-a-confounder](bugs/high-risk-site-lacks-a-confounder.md) |
| T9 | Restored | [slow-sites-hide-a-narrow-link](bugs/slow-sites-hide-a-narrow-link.md) |
| T10 | Has a form with a fixed load, outside the suite |  |
| T11 | Restored | [withdrawn-disk-follows-rejoining](bugs/withdrawn-disk-follows-rejoining.md) |
| T12 | Restored | [sealed-study-told-more](bugs/sealed-study-told-more.md) |
| T13 | Restored | [other-units-swamp-the-bounds](bugs/other-units-swamp-the-bounds.md) |
| T14 | Restored | [unseen-subgroup-confounds-own-slope](bugs/unseen-subgroup-confounds-own-slope.md) |
| T15 | Restored | [own-interval-ignores-the-bounds](bugs/own-interval-ignores-the-bounds.md) |
| T16 | Restored | [lacking-bias-stays-in-the-estimate](bugs/lacking-bias-stays-in-the-estimate.md) |
| T17 | Restored | [witnessed-restores](witnessed-restores.md) |
| T18 | Partly fixed | [swapped-omop-site-test-drew-it-turned](bugs/swapped-omop-site-test-drew-it-turned.md) |
| `acceptance_on_stopped_machine_is_void` | Fixed | [acceptance-on-stopped-machine](bugs/acceptance-on-stopped-machine.md) |
| `files_put_back_in_place_lose_withdrawal` | Fixed | [home-vouches-for-itself](bugs/home-vouches-for-itself.md) |
| `new_authority_revives_old_decisions` | Fixed | [new-authority-revives-decisions](bugs/new-authority-revives-decisions.md) |
| `policy_tightened_before_site_upgrades` | Fixed | [old-sites-policy-is-dropped](bugs/old-sites-policy-is-dropped.md) |
| `restart_beside_dead_coordinator` | Fixed | [restart-beside-dead-coordinator](bugs/restart-beside-dead-coordinator.md) |
| `restore_publishes_withdrawn_site` | Fixed | [doubted-summaries-are-published](bugs/doubted-summaries-are-published.md) |
| `restore_reshuffles_seats` | Fixed | [restore-reshuffles-seats](bugs/restore-reshuffles-seats.md) |
| `restored_home_lets_revoked_in` | Fixed | [restored-home-lets-revoked-in](bugs/restored-home-lets-revoked-in.md) |
| `site_seals_to_added_coordinators_unasked` | Fixed | [seals-to-added-coordinators](bugs/seals-to-added-coordinators.md) |
| `standby_answers_rejected_study` | Fixed | [rejection-stays-on-one-machine](bugs/rejection-stays-on-one-machine.md) |
| `blank_is_zero_skips_text_flag` | Fixed | [blank-is-zero-skips-text-flag](bugs/blank-is-zero-skips-text-flag.md) |
| `concept_changed_domain` | Fixed | [concept-changed-domain](bugs/concept-changed-domain.md) |
| `deaths_after_last_visit` | Fixed | [deaths-after-last-visit](bugs/deaths-after-last-visit.md) |
| `deaths_with_no_date` | Fixed | [deaths-with-no-date](bugs/deaths-with-no-date.md) |
| `difference_across_zones` | Fixed | [difference-across-zones](bugs/difference-across-zones.md) |
| `empty_concept_ancestor` | Fixed | [empty-concept-ancestor](bugs/empty-concept-ancestor.md) |
| `excluded_id_unknown` | Fixed | [excluded-id-unknown](bugs/excluded-id-unknown.md) |
| `folder_partition_being_rewritten` | Fixed | [folder-partition-being-rewritten](bugs/folder-partition-being-rewritten.md) |
| `omop_corrected_extract_date_ignored` | Fixed | [omop-corrected-extract-date-ignored](bugs/omop-corrected-extract-date-ignored.md) |
| `omop_descendants_in_absent_table` | Fixed | [omop-descendants-in-absent-table](bugs/omop-descendants-in-absent-table.md) |
| `omop_empty_table_reads_as_no` | Fixed | [omop-empty-table-reads-as-no](bugs/omop-empty-table-reads-as-no.md) |
| `omop_folder_reads_old_csv` | Fixed | [omop-folder-reads-old-csv](bugs/omop-folder-reads-old-csv.md) |
| `omop_gzip_cut_short` | Fixed | [omop-gzip-cut-short](bugs/omop-gzip-cut-short.md) |
| `omop_outage_long_horizon` | Fixed | [omop-outage-long-horizon](bugs/omop-outage-long-horizon.md) |
| `omop_part_lacks_a_column` | Fixed | [omop-part-lacks-a-column](bugs/omop-part-lacks-a-column.md) |
| `omop_unsigned_ids_vanish` | Fixed | [omop-unsigned-ids-vanish](bugs/omop-unsigned-ids-vanish.md) |
| `omop_zoned_dates_move_a_day` | Fixed | [omop-zoned-dates-move-a-day](bugs/omop-zoned-dates-move-a-day.md) |
| `open_observation_periods` | Fixed | [open-observation-periods](bugs/open-observation-periods.md) |
| `outage_missed_in_date_order` | Fixed | [outage-missed-in-date-order](bugs/outage-missed-in-date-order.md) |
| `outcomes_of_nobody` | Fixed | [outcomes-of-nobody](bugs/outcomes-of-nobody.md) |
| `postgres_foreign_tables_stay_stale` | Fixed | [postgres-foreign-tables-stay-stale](bugs/postgres-foreign-tables-stay-stale.md) |
| `postgres_numeric_identifier_refused` | Fixed | [postgres-numeric-identifier-refused](bugs/postgres-numeric-identifier-refused.md) |
| `postgres_reload_empties_table` | Fixed | [postgres-reload-empties-table](bugs/postgres-reload-empties-table.md) |
| `scale_hides_declared_missing_code` | Fixed | [scale-hides-declared-missing-code](bugs/scale-hides-declared-missing-code.md) |
| `second_file_of_table_ignored` | Fixed | [second-file-of-table-ignored](bugs/second-file-of-table-ignored.md) |
| `stray_quotes_swallow_records` | Fixed | [stray-quotes-swallow-records](bugs/stray-quotes-swallow-records.md) |
| `year_of_birth_zero` | Fixed | [year-of-birth-zero](bugs/year-of-birth-zero.md) |
| `zero_date_gives_everyone_the_outcome` | Fixed | [zero-date-gives-everyone-the-outcome](bugs/zero-date-gives-everyone-the-outcome.md) |
| `cluster_covariates_destroy_overlap` | Fixed | [cluster-covariates-destroy-overlap](bugs/cluster-covariates-destroy-overlap.md) |
| `eunomia_curve_jumps_at_horizon` | Fixed | [curve-jumped-at-the-horizon](bugs/curve-jumped-at-the-horizon.md) |
| `eunomia_time_free_and_time_lost` | Fixed | [noise-passed-for-deaths](bugs/noise-passed-for-deaths.md) |
| `hazard_ratio_early_events` | Fixed | [hazard-ratio-with-early-events](bugs/hazard-ratio-with-early-events.md) |
| `late_centre_skews_effect_on_treated` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `late_omop_sites_stay_confounded` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `secondary_outcome_in_one_arm` | Fixed | [secondary-outcome-in-one-arm](bugs/secondary-outcome-in-one-arm.md) |
| `secondary_risk_with_rare_drug` | Fixed | [secondary-risk-with-a-rare-drug](bugs/secondary-risk-with-a-rare-drug.md) |
| `subgroup_hazard_ratio_early_events` | Fixed | [hazard-ratio-where-everyone-has-the-event](bugs/hazard-ratio-where-everyone-has-the-event.md) |
| `most_sites_lack_a_confounder` | Fixed | [most-sites-lack-a-confounder](bugs/most-sites-lack-a-confounder.md) |
| `swapped_high_risk_sites` | Fixed | [replaced-site-loses-its-risk](bugs/replaced-site-loses-its-risk.md) |
| `doomed_study_waits_for_tiny_site` | Fixed | [doomed-study-waits-for-tiny-site](bugs/doomed-study-waits-for-tiny-site.md) |
| `expired_site_ignores_new_certificate` | Fixed | [running-site-keeps-old-certificate](bugs/running-site-keeps-old-certificate.md) |
| `expired_site_shows_as_offline` | Fixed | [expired-site-shows-as-offline](bugs/expired-site-shows-as-offline.md) |
| `first_plan_loses_envelopes` | Fixed | [first-plan-loses-envelopes](bugs/first-plan-loses-envelopes.md) |
| `late_site_refused_for_formula` | Fixed | [late-site-refused-for-formula](bugs/late-site-refused-for-formula.md) |
| `oldest_duckdb_declines_every_study` | Fixed | [oldest-duckdb-declines-every-study](bugs/oldest-duckdb-declines-every-study.md) |
| `omop_bad_value_hangs_study` | Fixed | [omop-bad-value-hangs-study](bugs/omop-bad-value-hangs-study.md) |
| `omop_linked_csv_refused` | Fixed | [omop-linked-csv-refused](bugs/omop-linked-csv-refused.md) |
| `outage_begins_whole_queue` | Fixed | [outage-begins-whole-queue](bugs/outage-begins-whole-queue.md) |
| `readded_coordinator_stops_sealing` | Fixed | [readded-coordinator-stops-sealing](bugs/readded-coordinator-stops-sealing.md) |
| `readmitted_site_stays_revoked` | Fixed | [running-site-keeps-old-certificate](bugs/running-site-keeps-old-certificate.md) |
| `small_hospital_accepts_first` | Fixed | [small-hospital-accepts-first](bugs/small-hospital-accepts-first.md) |
| `small_late_site_never_joins` | Fixed | [small-late-site-never-joins](bugs/small-late-site-never-joins.md) |
| `small_totals_never_merge` | Fixed | [small-totals-never-merge](bugs/small-totals-never-merge.md) |
| `standby_slow_after_coordinator_restart` | Fixed | [standby-slow-after-coordinator-restart](bugs/standby-slow-after-coordinator-restart.md) |
| `approve_covers_unshown_study` | Fixed | [approval-covers-unshown-study](bugs/approval-covers-unshown-study.md) |
| `budget_holds_ordinary_screen` | Fixed | [budget-over-many-cohorts](budget-over-many-cohorts.md) |
| `held_crashes_on_treatment` | Fixed | [held-crashes-on-treatment](bugs/held-crashes-on-treatment.md) |
| `held_hides_wait_to_seal` | Fixed | [held-hides-wait-to-seal](bugs/held-hides-wait-to-seal.md) |
| `never_ignored_at_omop_site` | Fixed | [never-ignored-at-omop-site](bugs/never-ignored-at-omop-site.md) |
| `omop_retired_barred_concept` | Fixed | [omop-retired-barred-concept](bugs/omop-retired-barred-concept.md) |
| `raised_min_cell_shows_small_counts` | Fixed | [raised-min-cell-shows-small-counts](bugs/raised-min-cell-shows-small-counts.md) |
| `reject_cannot_stop_running_study` | Fixed | [rejection-stays-on-one-machine](bugs/rejection-stays-on-one-machine.md) |
| `site_follows_redirect` | Fixed | [site-follows-redirect](bugs/site-follows-redirect.md) |
| `trim_selects_by_covariate` | Fixed | [trim-selects-by-covariate](bugs/trim-selects-by-covariate.md) |
| `eunomia_nameless_concepts` | Fixed | [eunomia-nameless-concepts](bugs/eunomia-nameless-concepts.md) |
| `eunomia_wrong_cause_of_exclusion` | Fixed | [eunomia-wrong-cause-of-exclusion](bugs/eunomia-wrong-cause-of-exclusion.md) |
| `form_composite_changes_cohort` | Fixed | [form-composite-changes-cohort](bugs/form-composite-changes-cohort.md) |
| `form_composite_misnamed` | Fixed | [form-composite-misnamed](bugs/form-composite-misnamed.md) |
| `hide_names_concept_exclusion` | Fixed | [hide-names-concept-exclusion](bugs/hide-names-concept-exclusion.md) |
| `outcome_keeps_time_unit` | Fixed | [outcome-keeps-time-unit](bugs/outcome-keeps-time-unit.md) |
| `series_concept_list_crashes` | Fixed | [series-concept-list-crashes](bugs/series-concept-list-crashes.md) |
| `variant_drops_stop` | Fixed | [variant-drops-stop](bugs/variant-drops-stop.md) |
| `variant_overwrites_outcome_concepts` | Fixed | [variant-overwrites-outcome-concepts](bugs/variant-overwrites-outcome-concepts.md) |
| `atlas_file_in_variant_refused` | Fixed | [atlas-file-in-variant-refused](bugs/atlas-file-in-variant-refused.md) |
| `bar_voids_excluded_covariates` | Fixed | [bar-voids-excluded-covariates](bugs/bar-voids-excluded-covariates.md) |
| `competing_deaths_of_nobody_pass` | Fixed | [competing-deaths-of-nobody-pass](bugs/competing-deaths-of-nobody-pass.md) |
| `costly_centre_taken_for_other_units` | Fixed | [costly-centre-taken-for-other-units](bugs/costly-centre-taken-for-other-units.md) |
| `cut_accept_spoils_renewals` | Fixed | [cut-accept-spoils-renewals](bugs/cut-accept-spoils-renewals.md) |
| `damaged_acceptance_seals_unasked` | Fixed | [damaged-acceptance-seals-unasked](bugs/damaged-acceptance-seals-unasked.md) |
| `damaged_budget_row_declines_all` | Fixed | [site-database-damage-is-read](bugs/site-database-damage-is-read.md) |
| `date_plus_hours_misses_tie` | Fixed | [date-plus-hours-misses-tie](bugs/date-plus-hours-misses-tie.md) |
| `declared_category_refuses_late_site` | Fixed | [declared-category-refuses-late-site](bugs/declared-category-refuses-late-site.md) |
| `declining_late_site_replans_for_ever` | Fixed | [declining-late-site-replans-for-ever](bugs/declining-late-site-replans-for-ever.md) |
| `entry_earlier_episodes_unadjusted` | Fixed | [entry-earlier-episodes-unadjusted](bugs/entry-earlier-episodes-unadjusted.md) |
| `entry_event_history_unadjusted` | Fixed | [entry-event-history-unadjusted](bugs/entry-event-history-unadjusted.md) |
| `expired_coordinator_stalls_studies` | Fixed | [expired-coordinator-stalls-studies](bugs/expired-coordinator-stalls-studies.md) |
| `follow_up_role_now_declined` | Intended | [trim-selects-by-covariate](bugs/trim-selects-by-covariate.md) |
| `form_composite_detaches_variant` | Fixed | [form-composite-detaches-variant](bugs/form-composite-detaches-variant.md) |
| `form_refuses_readmission` | Fixed | [form-refuses-readmission](bugs/form-refuses-readmission.md) |
| `frequent_patients_confound_hazard_ratio` | Fixed | [frequent-patients-confounded-hazard-ratios](bugs/frequent-patients-confounded-hazard-ratios.md) |
| `frequent_patients_shrink_table_one` | Partly fixed | [frequent-patients-shrank-the-counts](bugs/frequent-patients-shrank-the-counts.md) |
| `frequent_patients_skew_headline` | Partly fixed | [frequent-patients-skewed-the-headline](bugs/frequent-patients-skewed-the-headline.md) |
| `full_home_loses_revocation` | Fixed | [full-home-loses-revocation](bugs/full-home-loses-revocation.md) |
| `full_home_silences_sites` | Fixed | [full-home-silences-sites](bugs/full-home-silences-sites.md) |
| `grown_network_loses_envelopes` | Fixed | [grown-network-loses-envelopes](bugs/grown-network-loses-envelopes.md) |
| `lacking_lab_moves_secondary_outcome` | Fixed | [lacking-lab-moves-secondary-outcome](bugs/lacking-lab-moves-secondary-outcome.md) |
| `late_deaths_of_small_arm_pass` | Fixed | [late-deaths-of-small-arm-pass](bugs/late-deaths-of-small-arm-pass.md) |
| `late_long_follow_up_skews_risks` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `late_site_fails_secondary_bounds` | Fixed | [late-site-fails-secondary-bounds](bugs/late-site-fails-secondary-bounds.md) |
| `late_site_outcomes_cut_to_others_bounds` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `late_site_taken_for_other_units` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `late_small_site_erases_subgroup` | Fixed | [merger-blurs-a-later-version](bugs/merger-blurs-a-later-version.md) |
| `late_strict_site_widens_headline` | Fixed | [merger-blurs-a-later-version](bugs/merger-blurs-a-later-version.md) |
| `late_version_confounds_secondary_outcome` | Fixed | [late-centre-skews-effect-on-treated](bugs/late-centre-skews-effect-on-treated.md) |
| `mixed_clocks_refuse_age` | Fixed | [mixed-clocks-refuse-age](bugs/mixed-clocks-refuse-age.md) |
| `new_lab_feed_drops_cohort` | Fixed | [new-lab-feed-drops-cohort](bugs/new-lab-feed-drops-cohort.md) |
| `old_standby_undoes_rejoining` | Fixed | [old-standby-undoes-rejoining](bugs/old-standby-undoes-rejoining.md) |
| `omop_dated_backup_read_as_part` | Fixed | [omop-dated-backup-read-as-part](bugs/omop-dated-backup-read-as-part.md) |
| `omop_default_hour_moves_a_day` | Fixed | [omop-default-hour-moves-a-day](bugs/omop-default-hour-moves-a-day.md) |
| `omop_exports_no_longer_read` | Fixed | [omop-exports-no-longer-read](bugs/omop-exports-no-longer-read.md) |
| `omop_missing_part_read_as_whole` | Fixed | [omop-missing-part-read-as-whole](bugs/omop-missing-part-read-as-whole.md) |
| `omop_renumbered_backup_read_as_part` | Fixed | [omop-renumbered-backup-read-as-part](bugs/omop-renumbered-backup-read-as-part.md) |
| `one_stray_record_ends_follow_up` | Fixed | [one-stray-record-ends-follow-up](bugs/one-stray-record-ends-follow-up.md) |
| `postgres_infinity_is_a_date_unasked` | Fixed | [postgres-infinity-is-a-date-unasked](bugs/postgres-infinity-is-a-date-unasked.md) |
| `predict_crashes_on_blank_date` | Fixed | [predict-crashes-on-blank-date](bugs/predict-crashes-on-blank-date.md) |
| `predict_flat_beyond_tail` | Fixed | [predict-flat-beyond-tail](bugs/predict-flat-beyond-tail.md) |
| `predict_ignores_declared_missing` | Fixed | [predict-ignores-declared-missing](bugs/predict-ignores-declared-missing.md) |
| `records_begin_taken_for_filler` | Fixed | [records-begin-taken-for-filler](bugs/records-begin-taken-for-filler.md) |
| `reject_before_restart_is_lost` | Fixed | [reject-before-restart-is-lost](bugs/reject-before-restart-is-lost.md) |
| `release_log_put_back_is_cut` | Fixed | [release-log-put-back-is-cut](bugs/release-log-put-back-is-cut.md) |
| `repeat_stays_make_age_a_code` | Fixed | [repeat-stays-make-age-a-code](bugs/repeat-stays-make-age-a-code.md) |
| `resized_network_drops_small_late_site` | Fixed | [resized-network-drops-small-late-site](bugs/resized-network-drops-small-late-site.md) |
| `restore_after_replace_hides_growth` | Fixed | [restore-reuses-list-revision](bugs/restore-reuses-list-revision.md) |
| `revision_drops_refreshed_contributor` | Partly fixed | [revision-drops-refreshed-contributor](bugs/revision-drops-refreshed-contributor.md) |
| `secondary_rows_in_wrong_arm` | Fixed | [secondary-rows-in-the-wrong-arm](bugs/secondary-rows-in-the-wrong-arm.md) |
| `seldom_ordered_lab_widens_headline` | Fixed | [seldom-ordered-lab-widens-headline](bugs/seldom-ordered-lab-widens-headline.md) |
| `series_drops_secondary_time` | Fixed | [series-drops-secondary-time](bugs/series-drops-secondary-time.md) |
| `skewed_row_counts_drown_in_noise` | Fixed | [skewed-row-counts-drown-in-noise](bugs/skewed-row-counts-drown-in-noise.md) |
| `spare_descendant_holds_outcomes` | Fixed | [spare-descendant-holds-outcomes](bugs/spare-descendant-holds-outcomes.md) |
| `strata_taken_for_patients` | Fixed | [strata-taken-for-patients](bugs/strata-taken-for-patients.md) |
| `table_one_mean_of_rare_count` | Fixed | [table-one-mean-of-rare-count](bugs/table-one-mean-of-rare-count.md) |
| `unlike_hospital_accepts_first` | Fixed | [unlike-hospital-accepts-first](bugs/unlike-hospital-accepts-first.md) |
| `unused_column_moves_dates` | Fixed | [unused-column-moves-dates](bugs/unused-column-moves-dates.md) |
| `up_hangs_after_restore` | Partly fixed | [up-hangs-after-restore](bugs/up-hangs-after-restore.md) |
| `upgrade_command_loses_rejection` | Fixed | [upgrade-command-loses-rejection](bugs/upgrade-command-loses-rejection.md) |
| `upgrade_revives_ended_withdrawal` | Fixed | [upgrade-revives-ended-withdrawal](bugs/upgrade-revives-ended-withdrawal.md) |
| `upgrade_splits_arbiters` | Fixed | [upgrade-splits-arbiters](bugs/upgrade-splits-arbiters.md) |
| `upgraded_omop_site_repeats_refused` | Fixed | [upgraded-omop-site-repeats-refused](bugs/upgraded-omop-site-repeats-refused.md) |
| `variant_death_becomes_composite` | Intended | [variant-death-becomes-composite](bugs/variant-death-becomes-composite.md) |
| `variant_set_is_widened` | Fixed | [variant-set-is-widened](bugs/variant-set-is-widened.md) |
| `zeroed_block_stops_site_for_good` | Fixed | [site-database-damage-is-read](bugs/site-database-damage-is-read.md) |
| `absent_site_fills_others_disks` | Fixed | [revision-drops-refreshed-contributor](bugs/revision-drops-refreshed-contributor.md) |
| `appended_rows_taken_for_second_export` | Fixed | [appended-rows-taken-for-second-export](bugs/appended-rows-taken-for-second-export.md) |
| `approve_refused_after_hostname_change` | Fixed | [approve-refused-after-hostname-change](bugs/approve-refused-after-hostname-change.md) |
| `arms_share_one_hazard_course` | Fixed | [arms-shared-one-course](bugs/arms-shared-one-course.md) |
| `blank_zero_ignored_beside_words` | Fixed | [blank-zero-ignored-beside-words](bugs/blank-zero-ignored-beside-words.md) |
| `calendar_trend_skews_secondary_risks` | Fixed | [secondary-risk-of-early-entrants](bugs/secondary-risk-of-early-entrants.md) |
| `clustered_deaths_count_as_independent` | Fixed | [clustered-deaths-counted-as-independent](bugs/clustered-deaths-counted-as-independent.md) |
| `competing_event_narrows_intervals` | Fixed | [competing-event-narrowed-intervals](bugs/competing-event-narrowed-intervals.md) |
| `confirm_overrules_missing_revocation` | Fixed | [confirm-overrules-missing-revocation](bugs/confirm-overrules-missing-revocation.md) |
| `contrast_with_rarely_treated_rest_misses` | Fixed | [subgroup-unknown-to-the-models](bugs/subgroup-unknown-to-the-models.md) |
| `emptied_criterion_reads_one_patient` | Fixed | [emptied-criterion-reads-one-patient](bugs/emptied-criterion-reads-one-patient.md) |
| `end_of_time_moves_all_midnights` | Fixed | [end-of-time-moves-all-midnights](bugs/end-of-time-moves-all-midnights.md) |
| `exposure_end_filler_never_stops` | Fixed | [exposure-end-filler-never-stops](bugs/exposure-end-filler-never-stops.md) |
| `flat_table_ignores_time_zone` | Fixed | [flat-table-ignores-time-zone](bugs/flat-table-ignores-time-zone.md) |
| `frequent_patients_drown_subgroups` | Fixed | [frequent-patients-drown-subgroups](bugs/frequent-patients-drown-subgroups.md) |
| `frequent_patients_widen_binary_headline` | Fixed | [skewed-row-counts-drown-in-noise](bugs/skewed-row-counts-drown-in-noise.md) |
| `future_dated_policy_reverts_edit` | Fixed | [settings-put-back-undo-policy](bugs/settings-put-back-undo-policy.md) |
| `high_risk_skews_hazard_ratio` | Fixed | [balancing-frees-extreme-risks](bugs/balancing-frees-extreme-risks.md) |
| `idle_site_registers_half_reload` | Partly fixed | [idle-site-registers-half-reload](bugs/idle-site-registers-half-reload.md) |
| `landmark_variant_runs_without_landmark` | Fixed | [landmark-variant-runs-without-landmark](bugs/landmark-variant-runs-without-landmark.md) |
| `large_second_export_passes` | Fixed | [large-second-export-passes](bugs/large-second-export-passes.md) |
| `large_subgroup_fails_study` | Fixed | [large-subgroup-fails-study](bugs/large-subgroup-fails-study.md) |
| `mixed_releases_share_a_ledger` | Fixed | [upgrade-splits-arbiters](bugs/upgrade-splits-arbiters.md) |
| `new_authority_standby_stops_sealing` | Fixed | [new-authority-standby-stops-sealing](bugs/new-authority-standby-stops-sealing.md) |
| `new_authority_standby_withdraws_hospital` | Fixed | [new-authority-standby-withdraws-hospital](bugs/new-authority-standby-withdraws-hospital.md) |
| `old_disks_publish_while_in_doubt` | Fixed | [old-disks-serve-unconfirmed](bugs/old-disks-serve-unconfirmed.md) |
| `old_standby_keeps_the_lease` | Fixed | [standby-takes-over-for-the-wrong-causes](bugs/standby-takes-over-for-the-wrong-causes.md) |
| `omop_midnights_moved_in_some_tables` | Fixed | [omop-midnights-moved-in-some-tables](bugs/omop-midnights-moved-in-some-tables.md) |
| `omop_part_named_new_is_skipped` | Fixed | [omop-part-named-new-is-skipped](bugs/omop-part-named-new-is-skipped.md) |
| `omop_settings_miss_ids_and_vocabulary` | Fixed | [omop-settings-miss-ids-and-vocabulary](bugs/omop-settings-miss-ids-and-vocabulary.md) |
| `policy_put_back_still_undoes` | Fixed | [settings-put-back-undo-policy](bugs/settings-put-back-undo-policy.md) |
| `policy_typo_and_restart_hands_over` | Fixed | [policy-typo-and-restart-hands-over](bugs/policy-typo-and-restart-hands-over.md) |
| `policy_typo_hands_over_to_standby` | Fixed | [standby-takes-over-for-the-wrong-causes](bugs/standby-takes-over-for-the-wrong-causes.md) |
| `postgres_cet_has_no_summer_time` | Fixed | [postgres-cet-has-no-summer-time](bugs/postgres-cet-has-no-summer-time.md) |
| `postgres_growth_taken_for_unfinished` | Fixed | [postgres-growth-taken-for-unfinished](bugs/postgres-growth-taken-for-unfinished.md) |
| `postgres_half_loaded_person_passes` | Fixed | [postgres-half-loaded-person-passes](bugs/postgres-half-loaded-person-passes.md) |
| `postgres_schema_swap_mixes_releases` | Fixed | [postgres-schema-swap-mixes-releases](bugs/postgres-schema-swap-mixes-releases.md) |
| `postgres_standby_keeps_old_cohort` | Fixed | [postgres-standby-keeps-old-cohort](bugs/postgres-standby-keeps-old-cohort.md) |
| `practice_grade_widens_interval` | Fixed | [practice-grade-widens-interval](bugs/practice-grade-widens-interval.md) |
| `promoted_outcome_loses_its_time` | Fixed | [promoted-outcome-loses-its-time](bugs/promoted-outcome-loses-its-time.md) |
| `restore_hides_newer_hospital` | Fixed | [restore-hides-newer-hospital](bugs/restore-hides-newer-hospital.md) |
| `restore_withdraws_rejoined_hospital` | Fixed | [restore-withdraws-rejoined-hospital](bugs/restore-withdraws-rejoined-hospital.md) |
| `second_export_passes_if_rows_differ` | Fixed | [second-export-passes-if-rows-differ](bugs/second-export-passes-if-rows-differ.md) |
| `second_orderly_restart_stops_network` | Fixed | [second-orderly-restart-stops-network](bugs/second-orderly-restart-stops-network.md) |
| `second_restart_vouches_for_old_disks` | Fixed | [old-disks-serve-unconfirmed](bugs/old-disks-serve-unconfirmed.md) |
| `settings_put_back_undo_policy` | Fixed | [settings-put-back-undo-policy](bugs/settings-put-back-undo-policy.md) |
| `standby_reject_says_declined` | Fixed | [standby-reject-says-declined](bugs/standby-reject-says-declined.md) |
| `steep_risk_unbalances_secondary_outcomes` | Fixed | [balancing-frees-extreme-risks](bugs/balancing-frees-extreme-risks.md) |
| `subgroup_column_is_not_adjusted` | Fixed | [subgroup-column-is-not-adjusted](bugs/subgroup-column-is-not-adjusted.md) |
| `subgroup_tied_to_covariate_stays_confounded` | Fixed | [subgroup-tied-to-covariate-stays-confounded](bugs/subgroup-tied-to-covariate-stays-confounded.md) |
| `subgroup_with_own_confounder_misses` | Fixed | [subgroup-with-own-confounder-misses](bugs/subgroup-with-own-confounder-misses.md) |
| `survival_variant_loses_follow_up` | Fixed | [landmark-variant-runs-without-landmark](bugs/landmark-variant-runs-without-landmark.md) |
| `time_zone_hides_zero_dates` | Fixed | [time-zone-hides-zero-dates](bugs/time-zone-hides-zero-dates.md) |
| `time_zone_moves_plain_dates` | Fixed | [time-zone-moves-plain-dates](bugs/time-zone-moves-plain-dates.md) |
| `timed_variant_refuses_series` | Fixed | [timed-variant-refuses-series](bugs/timed-variant-refuses-series.md) |
| `two_rare_covariates_hold_series` | Fixed | [two-rare-covariates-hold-series](bugs/two-rare-covariates-hold-series.md) |
| `unused_stamp_undoes_eastern_midnights` | Fixed | [unused-stamp-undoes-eastern-midnights](bugs/unused-stamp-undoes-eastern-midnights.md) |
| `upgrade_keeps_miscompiled_cohort` | Fixed | [upgrade-keeps-miscompiled-cohort](bugs/upgrade-keeps-miscompiled-cohort.md) |
| `variant_exclude_widens_sites` | Fixed | [variant-exclude-widens-sites](bugs/variant-exclude-widens-sites.md) |
| `variant_label_renames_other_outcomes` | Fixed | [variant-label-renames-other-outcomes](bugs/variant-label-renames-other-outcomes.md) |
| `announced_growth_fakes_a_watch` | Fixed | [announced-growth-fakes-a-watch](bugs/announced-growth-fakes-a-watch.md) |
| `bar_hidden_in_both_files_is_lifted` | Partly fixed | [bar-hidden-in-both-files-is-lifted](bugs/bar-hidden-in-both-files-is-lifted.md) |
| `bar_in_standbys_file_is_lifted` | Partly fixed | [bar-in-standbys-file-is-lifted](bugs/bar-in-standbys-file-is-lifted.md) |
| `bedtime_dose_taken_for_far_midnight` | Open | [bedtime-dose-taken-for-far-midnight](bugs/bedtime-dose-taken-for-far-midnight.md) |
| `binary_outcome_drops_landmark` | Fixed | [binary-outcome-drops-landmark](bugs/binary-outcome-drops-landmark.md) |
| `clustered_subgroups_too_wide` | Fixed | [clustered-subgroups-too-wide](bugs/clustered-subgroups-too-wide.md) |
| `console_variant_brings_hospital_back` | Fixed | [console-variant-brings-hospital-back](bugs/console-variant-brings-hospital-back.md) |
| `crowd_credited_to_lone_total` | Fixed | [crowd-credited-to-lone-total](bugs/crowd-credited-to-lone-total.md) |
| `empty_table_variant_repeats_main` | Fixed | [empty-table-variant-repeats-main](bugs/empty-table-variant-repeats-main.md) |
| `idle_standby_new_secret_drops_bar` | Fixed | [idle-standby-new-secret-drops-bar](bugs/idle-standby-new-secret-drops-bar.md) |
| `late_site_leaves_subgroup_barred` | Fixed | [late-site-leaves-subgroup-barred](bugs/late-site-leaves-subgroup-barred.md) |
| `late_site_with_repeat_stays_is_cut` | Fixed | [late-site-with-repeat-stays-is-cut](bugs/late-site-with-repeat-stays-is-cut.md) |
| `later_subgroup_spoils_the_others` | Partly fixed | [later-subgroup-spoils-the-others](bugs/later-subgroup-spoils-the-others.md) |
| `latest_disks_in_turn_are_set_aside` | Fixed | [latest-disks-in-turn-are-set-aside](bugs/latest-disks-in-turn-are-set-aside.md) |
| `least_ignores_zones` | Fixed | [least-ignores-zones](bugs/least-ignores-zones.md) |
| `monthly_appends_taken_for_second_export` | Fixed | [monthly-appends-taken-for-second-export](bugs/monthly-appends-taken-for-second-export.md) |
| `new_secret_drops_log_only_bar` | Fixed | [new-secret-drops-log-only-bar](bugs/new-secret-drops-log-only-bar.md) |
| `old_disk_loses_dictionary` | Fixed | [old-disk-loses-dictionary](bugs/old-disk-loses-dictionary.md) |
| `omop_part_in_subfolder_is_skipped` | Fixed | [omop-part-in-subfolder-is-skipped](bugs/omop-part-in-subfolder-is-skipped.md) |
| `omop_postgres_utc_midnights` | Fixed | [omop-postgres-utc-midnights](bugs/omop-postgres-utc-midnights.md) |
| `omop_utf16_part_is_skipped` | Fixed | [omop-utf16-part-is-skipped](bugs/omop-utf16-part-is-skipped.md) |
| `one_site_with_repeat_stays_widens_others` | Fixed | [one-site-with-repeat-stays-widens-others](bugs/one-site-with-repeat-stays-widens-others.md) |
| `one_timed_row_makes_dates_instants` | Fixed | [one-timed-row-makes-dates-instants](bugs/one-timed-row-makes-dates-instants.md) |
| `one_timed_row_silences_zone_question` | Fixed | [one-timed-row-silences-zone-question](bugs/one-timed-row-silences-zone-question.md) |
| `postgres_half_loaded_deaths_pass` | Fixed | [postgres-half-loaded-deaths-pass](bugs/postgres-half-loaded-deaths-pass.md) |
| `postgres_half_reload_of_busy_table` | Fixed | [postgres-half-reload-of-busy-table](bugs/postgres-half-reload-of-busy-table.md) |
| `postgres_morning_round_loses_its_hour` | Fixed | [postgres-morning-round-loses-its-hour](bugs/postgres-morning-round-loses-its-hour.md) |
| `postgres_utc_midnights_move_a_day` | Fixed | [postgres-utc-midnights-move-a-day](bugs/postgres-utc-midnights-move-a-day.md) |
| `postgres_zone_voids_missing_date` | Fixed | [postgres-zone-voids-missing-date](bugs/postgres-zone-voids-missing-date.md) |
| `put_back_while_stopped_lifts_bar` | Partly fixed | [put-back-while-stopped-lifts-bar](bugs/put-back-while-stopped-lifts-bar.md) |
| `restated_decision_hides_lost_estimates` | Fixed | [restated-decision-hides-lost-estimates](bugs/restated-decision-hides-lost-estimates.md) |
| `restore_hides_restarted_hospital` | Fixed | [restore-hides-restarted-hospital](bugs/restore-hides-restarted-hospital.md) |
| `restore_lists_live_member_as_expired` | Fixed | [restore-lists-live-member-as-expired](bugs/restore-lists-live-member-as-expired.md) |
| `restore_readmits_replaced_machine` | Fixed | [restore-readmits-replaced-machine](bugs/restore-readmits-replaced-machine.md) |
| `second_export_of_many_files_passes` | Fixed | [second-export-of-many-files-passes](bugs/second-export-of-many-files-passes.md) |
| `seldom_treated_subgroup_widens_the_others` | Partly fixed | [seldom-treated-subgroup-widens-the-others](bugs/seldom-treated-subgroup-widens-the-others.md) |
| `spark_question_leads_to_wrong_clock` | Partly fixed | [spark-question-leads-to-wrong-clock](bugs/spark-question-leads-to-wrong-clock.md) |
| `time_zone_ignored_without_suffix` | Fixed | [time-zone-ignored-without-suffix](bugs/time-zone-ignored-without-suffix.md) |
| `typo_rolled_back_stops_hospital` | Fixed | [typo-rolled-back-stops-hospital](bugs/typo-rolled-back-stops-hospital.md) |
| `unknown_size_fails_lenient_study` | Partly fixed | [unknown-size-fails-lenient-study](bugs/unknown-size-fails-lenient-study.md) |
| `unlinked_deaths_taken_for_strangers` | Fixed | [unlinked-deaths-taken-for-strangers](bugs/unlinked-deaths-taken-for-strangers.md) |
| `upgrade_repeats_old_restore` | Fixed | [upgrade-repeats-old-restore](bugs/upgrade-repeats-old-restore.md) |
| `variant_bounds_cap_other_outcome` | Fixed | [variant-bounds-cap-other-outcome](bugs/variant-bounds-cap-other-outcome.md) |
| `stricter_policy_put_back_is_lost` | Fixed | [stricter-policy-put-back-is-lost](bugs/stricter-policy-put-back-is-lost.md) |
| `policy_link_is_cut_by_put_back` | Fixed | [policy-link-is-cut-by-put-back](bugs/policy-link-is-cut-by-put-back.md) |
| `bar_dated_ahead_is_undone` | Fixed | [bar-dated-ahead-is-undone](bugs/bar-dated-ahead-is-undone.md) |
| `screen_landmark_swaps_arms` (W74) | Open | [screen-landmark-swaps-arms](bugs/screen-landmark-swaps-arms.md) |
| `late_points_drag_curve_down` (W75) | Open | [late-points-drag-curve-down](bugs/late-points-drag-curve-down.md) |
| `restore_drops_offline_newcomer` (W77) | Open. A fix is unmerged | [restore-drops-offline-newcomer](bugs/restore-drops-offline-newcomer.md) |
| `bar_on_stopped_machine_stays_there` (L13) | Open. A fix is unmerged | [bar-on-stopped-machine-stays-there](bugs/bar-on-stopped-machine-stays-there.md) |
| `stays_with_no_end` (W78) | Open. A fix is unmerged | [stays-with-no-end](bugs/stays-with-no-end.md) |
| `exposures_with_no_length` (W78) | Open. A fix is unmerged | [exposures-with-no-length](bugs/exposures-with-no-length.md) |
| `deaths_dated_by_month` (W78) | Open. A fix is unmerged | [deaths-dated-by-month](bugs/deaths-dated-by-month.md) |
| `outcomes_coded_after_death` (W78) | Open. A fix is unmerged | [outcomes-coded-after-death](bugs/outcomes-coded-after-death.md) |
| `omop_day_zero_in_the_west` (W78) | Open. A fix is unmerged | [omop-day-zero-in-the-west](bugs/omop-day-zero-in-the-west.md) |
| `same_day_events_are_censored` (W79) | Open | [same-day-events-are-censored](bugs/same-day-events-are-censored.md) |
| `thousands_points_read_as_decimals` (W80) | Open | [thousands-points-read-as-decimals](bugs/thousands-points-read-as-decimals.md) |
| `omop_quoted_note_stops_site` (R26) | Open | [omop-quoted-note-stops-site](bugs/omop-quoted-note-stops-site.md) |
| `screen_arm_of_blanks_is_empty` (R27) | Open | [screen-arm-of-blanks-is-empty](bugs/screen-arm-of-blanks-is-empty.md) |
| `limits_assumed_even_weights` | Fixed for the main outcome | [limits-assumed-even-weights](bugs/limits-assumed-even-weights.md) |
| `prior_secondary_outcome_unbalances_arms` | Fixed for large sites. A quarter of the bias stays at 25 sites of 400 rows |  |
| `later_death_competes_with_secondary` (W76) | Fixed for secondary outcomes |  |
