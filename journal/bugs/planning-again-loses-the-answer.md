# Planning again made a study wait or fail, though its answers were all in

**Found by** a model tester of the sites and rounds, in `replan_waits_for_refused_site` and `replan_loses_answer`. 0.3.0, which never
plans again, published both.

**How it showed.** A site with 35% of the rows held a study, and approved it during Score. In one script a small site had refused and
gone offline, and the second Score round waited for it. In the other a site had lost its pinned table after it answered, so it declined
the second plan, and the study failed at 67%. Two of the tester's leads were confirmed in simulation: a pinned site counted at its newest
table's size, and with six studies planned again at once, working sites ended in `missed_planning`.

**Cause.** [Planning again](late-sites-confounding-not-learned.md) threw the Score round away, refusals included. It reset each site's
size from its latest registration. And a study that has waited has no place, so three of them made every site count as behind.

**Fix.** The stage keeps the first Score round, its summaries and each site's answer. Whatever would fail the second plan, or leave it
waiting for sites that cannot answer, opens that round again with those answers. A refusal stands if its site misses the second
planning. Sizes and bounds come from the pinned table's registration. A second plan waits for sites that are behind.

A site that the second plan finds unfit stays out after the return, even if the study then fails. Outvoting a miscoded site is one
reason to plan again, and the study would have failed with no fault too.

**Test.** `tests/coordinator/scheduling/test_replanning.py`.

**Cost.** The first Score summaries stay on disk while the study is pending. A site that is away while a round of the second plan waits
for it, from 10 s on, gives the study the first plan's wider interval.
