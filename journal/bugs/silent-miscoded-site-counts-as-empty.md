# The coverage rule was judged on stale or false counts

**Found by** model testers of a hospital's node and of the coordinators. The rounding was a recorded bug.

| Script | How it showed | Cause |
|---|---|---|
| `silent_miscoded_site_counts_as_empty` | Published on 27% of patients under a rule of 80%, and said 99.78% | The bound trusted a tally in other units. Late versions were not checked |
| `refreshed_site_counts_at_old_size` | Counted 1,000 rows for 40,000 | Sites were bounded only in the first round |
| `short_follow_up_counts_whole_table` | Failed at "44.5%", with 87.6% covered | Any refusal with no count stood for the whole table |
| `late_refusal_closes_study` | A sound late site was never heard | A recount that missed the rule closed the study |
| `offline_site_fails_study` | Failed, as the only site with a covariate was offline | Setting sites aside was taken as final |
| `removed_site_is_included` | A removed site was in the estimate | Only silent sites were counted as withdrawn |
| None | The share was overstated by up to 10 rows a site | A table counted at its size rounded down |

**Fix.** `rounds.decide` judges every version, with the combiner's set-asides counted against it.

- A site that has not told its cohort's size is bounded from its latest registration, in the first round and the last. A column
  that breaks a convention there, or is only 1 or blank, bounds nothing. Tables register an upper bound too.
- A site that refuses counts its cohort, if the columns that select it pass vetting (`site/cohort/size.py`).
- A withdrawn site's answer is replaced in every round and every later version.
- Answers that give no estimate are held while any site is silent. Before it writes a version, a coordinator reads the register
  again, and starts afresh if a withdrawal or a bound has changed.

I found one more on the way. A refusal in a round on behalf of a wider cohort gave that cohort's size, which replaced the study's own.

**Test.** `tests/coordinator/scheduling/test_changing_sites.py`, `tests/coordinator/state/test_roster.py`, and
`tests/site/test_rounds.py::test_a_refusal_bounds_the_cohort_if_its_columns_are_sound`.

**Cost.** One more read from a majority for each version. A study whose sites are set aside waits for a silent site before it fails.
A late version can lack a site that an earlier one had, if that site has withdrawn.

**Left.** A withdrawal that is acknowledged between that last read and the write was still in the version, until
[withdrawals fenced it](removal-during-a-write.md).
