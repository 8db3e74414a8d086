# A variant's second plan forgot a reversed outcome

Found by a model tester of the fixes to reading. Script: `variant_forgets_a_fault`.

- **How it showed.** A site refused the Fit round of a second plan as reversed, and then went down. The variant published its first summary: -0.056 (-0.131 to 0.019) for -0.12.
- **Cause.** [Our fix](second-plan-drops-a-sound-site.md) dropped the refusals of all the wider study's rounds, which brought back [an older bug](second-plan-forgets-a-fault.md).
- **Fix.** Only those of the wider Profile are dropped. Its later rounds ask only the sites that could serve it.
- **Test.** `test_only_the_wider_studys_profile_is_marked_as_borrowed`.
- **Cost.** None.
- **Rerun.** The script kills the site as the second Fit round opens, and once did so before it had refused; the first summary is then published, with a warning and an interval that allows for it. With the kill one round later (`FITS=3`) it fails without the fix, and passed twice with it.
