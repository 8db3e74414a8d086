# With no deaths, a drug added both time free of the outcome and time lost to it

**Found by** a tester, with the script `eunomia_time_free_and_time_lost`.

**How it showed.** One report gave 28 more days free of the outcome, and 29 more days lost to it. With no competing event, they are one quantity with opposite signs.

**Cause.** The competing events were the sum of twelve noisy counts, cut off at zero. Their summed timing was used too, even where there were none.

**Fix.** The headline sends each arm's competing events as one sum, with a fifth of that noise. They count only if an arm's are beyond three deviations of it, and the restricted mean's interval allows for fewer. If every site says that it has no deaths, there are none. No timing can put an event outside its interval.

**Test.** `test_noise_is_no_competing_event`.
