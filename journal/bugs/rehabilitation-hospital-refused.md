# A hospital with stays four times as long was refused for other units

**Found by** a model tester of the estimates, with `sound_refused`, in 4 of 5 draws.

**Cause.** A time needs a factor of 5 to count as other units, but only an age or a follow-up was known to be a time.

**Fix.** So does a column that at most sites holds whole numbers from 0 or 1, with a median of up to 12. It is now refused in none of 5 draws. Its effect, in days, is truly four times
the others', so in 3 of them it is discordant, in an interval that covers.

**Test.** `tests/cohort/vetting/test_longer_stays.py`

**Cost.** A small score that one site has on a scale 4 times as long now passes.
