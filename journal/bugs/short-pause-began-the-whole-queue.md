# After a short pause, hospitals began the whole queue before they finished any study

**Found by** a tester, in 0.7.0. Outside script: `short_pause_holds_up_a_screen`.

**Cause.** A blocked study gives up its place, so in an outage every queued study opens its first round. All of those tasks were `blocking`, which a site puts before the rounds of the studies that have a place.

**Fix.** A study with no place is told to the sites as `spare` while a full set of its owner's earlier studies want one, or lack only answers that sites can give. Score rounds and dry runs are exempt.

Keeping the queue shut in an outage was the other way. But a study would then wait behind others that need a site which it can spare.

**Test.** `test_after_an_outage_sites_finish_the_oldest_studies_before_they_begin_all`
