# A cancelled study went on compiling for 30 s

**Found by** its author, while making the compiler's process one that can be killed. There is no outside script; `open-guards/cancelled_atlas_studies_jam_site.py` allows the delay.

**Cause.** A cohort outlasts its round, since the next round needs it. The scheduler gave it up only when its study had had no task for 30 s. Yet the node already asks about each study that has no task, and is told at once which are `finished`.

**Fix.** The node passes those to `Scheduler.end`. A study that may be planned again keeps its 30 s.

**Tests:** `test_a_cohort_is_given_up_as_soon_as_its_study_has_ended`, and `test_a_cancelled_study_is_stopped_where_it_passes_no_checkpoint`, which used to set the wait to 0 and now sets it to an hour.
