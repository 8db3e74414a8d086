# A sound site whose slopes differ is left out of a further outcome

This is R70, and it is open.

**Found by** a tester, in process, with no outside script.

**How it showed.** Where sound sites' slopes differed by 0.3 in log odds, 9 of 80 further outcomes left a site out as miscoded. On new tables, with five sites of 6,000, it was 9 of 100. The tester saw none in 240 where slopes differed by 0.15 or less. A warning names the site, and the dictionary can vouch for it.

**Cause, from reading.** [The check](reversed-secondary-outcome.md) takes sound sites' correlations to differ by 0.02. A faint pattern that truly runs the other way at one site then looks like a reversed code.

**Fix.** None was tried. The treatment's check learns the spread from the other sites (`among_policies`), and this one might too.

**Test.** `test_sound_sites_whose_slopes_differ_are_kept` is expected to fail.
