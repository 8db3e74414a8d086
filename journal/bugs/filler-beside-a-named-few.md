# A filler of ones passed when noise named the few true zeros

**Found by** a test that began to fail when the order of rows redrew its noise. It has no outside script.

**How it showed.** One site's outcome was 1 for all but 8 of 2,000 patients, where the others had 1 for a third. Release 0.7.0 included that site in 6 of 10 draws, and the test's own draw was one of the other four.

**Cause.** The site was asked only if its description lacked the network's commoner value. Noise can raise a count of 8 enough for the value to be named.

**Fix.** A value counts as absent if it has under 30 patients and under 1% of them. With 2%, a sound site with 9 deaths in 600 was refused.

**Test.** `test_a_filler_of_ones_beside_ten_true_values_is_named_as_the_cause`, which now takes six draws.
