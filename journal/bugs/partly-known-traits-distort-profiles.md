# A site that lacked one modifier distorted every profile (W47)

**Found by** the list of known bugs.

**How it showed.** One of three sites was blank in a modifier, or had it in other units. The profiles' errors had a deviation of 0.19 to 0.36, and as few as 64% covered.

**Cause.** At that site the modifier's effect passed for that of another which went with it, and one regression served all sites.

**Fix.** A profile is fitted without the batches whose sites know only some of its traits. The errors are now under 0.03, and intervals about half as wide. Such sites get a batch of their own, which adds one more draw of noise. A site too small for an effect of its own stays in.

**Test.** `tests/combining/profiles/test_partly_known_traits.py`.
