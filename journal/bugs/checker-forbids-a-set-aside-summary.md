# The checker of promises forbade the summary of a site that was set aside

**Found by** one recorded run, which broke `one_summary_a_site`. Its record was not kept, so this cause is from reading the code.

**Cause.** A site that lacks a confounder is set aside by the combiner. The result still names its summary, as the manual says, since an audit needs it. The checker's other rules allowed for such a site, and this one did not.
They had also lost sight of it, since they knew it by a sentence that had been reworded.

**Fix.** The rule passes over just those sites, and the sentence is the present one.

**Test.** `test_the_combiner_may_set_aside_a_site_that_sent_its_summary`.
