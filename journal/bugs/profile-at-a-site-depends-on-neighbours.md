# A profile's last bits at one site depended on the other profiles

Found by a model tester of the estimates. Script: `predict_site_bits`.

- **How it showed.** `predict --site` gave other bits for a row alone than among others.
- **Cause.** The fix for [profile-depends-on-its-neighbours](profile-depends-on-its-neighbours.md) missed two matrix products.
- **Fix.** They too go a row at a time.
- **Test.** `test_a_profiles_effect_has_the_same_bits_whatever_others_are_asked_for`
- **Cost.** None.
