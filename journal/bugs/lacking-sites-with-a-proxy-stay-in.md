# Sites that lacked a confounder, but had its proxy, stayed in

**Found by** the list of known bugs: W8, and the eased tests T2.

**How it showed.** With seven such sites of eight, 16 of 21 intervals covered, and the mean error was five standard errors.

**The cause.** The gap between the two sides was measured badly, in three ways. The biased sites set the effect that a difference in baseline risk was taken to multiply, which explained away a third of the gap.
A small side was read from its batch, whose noise suits the whole network. And the spread between sites was cut off at zero on each side before pooling, which overstates it.

**The fix.** Only the measuring sites set what is implied for the others. A side is read from its sites' own sums where those have less noise. The spread is pooled first.
The two thresholds for setting sites aside are now one curve through both, which goes on down to a probability of two thirds.
The seven are set aside in 14 of those 21 draws, against 7, and 18 intervals cover. **It is not mended in full:** the gap is only three of its standard errors, so a third of draws cannot tell it from a lab that is never ordered. 0.4.0 set such sites aside whatever their effects.

**Tests:** `test_sites_that_lack_a_confounder_are_set_aside_by_name` and `test_a_column_of_blanks_or_nearly_so_is_lacking_too`, with their marks removed.
