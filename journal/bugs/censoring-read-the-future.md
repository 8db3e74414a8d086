# Censoring read the future

Found by a model tester of combined options. Scripts: `censoring_set_may_look_ahead`, `switch_counts_only_for_survivors`.

- **How it showed.** Deaths of 0.39 against 0.31 for 0.30 in both, and 0.42 against 0.35 for 0.335.
- **Cause.** Each role had its own check of looking ahead, and `censor_at` had none. An arm was checked from day 0 alone, though its later episodes also decide a switch and the end of treatment. Only those who live complete such an episode.
- **Fix.** `study/omop/looking_ahead.py` checks every role, and treats a role as one of baseline unless it is listed otherwise. So a cluster or a proxy can no longer be `died`. A censoring set that looks ahead is refused. Time on treatment goes by an arm's courses, which lack the criteria that look ahead.
- **Other ways.** Censoring on the day when the episode becomes known is sound too, but answers another question than the one that was written, so it is used only where both arms rest on the same records. Taking a switch from all of the other arm's records would lose `during` and `value`, which read nothing later.
- **Test.** `tests/data/omop/test_looking_ahead.py`. It kills patients on several days, and checks that no earlier end of follow-up moves.
