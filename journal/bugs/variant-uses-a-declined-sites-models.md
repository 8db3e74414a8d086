# A variant took models that were fitted with a site that had since declined

Found by a model tester of our fix for [variants](variant-planned-on-other-sites.md). Script: `variant_uses_declined_sites_models`.

- **How it showed.** A hospital barred a column in the middle of a series. The variant gave -0.0002, and the same study alone -0.0012, with the same sites listed.
- **Cause.** A site that declines has no pin, so its table was not compared.
- **Fix.** The variant is planned alone if a site of the main study declines it.
- **Test.** The case `declines` of `test_a_variant_takes_the_main_studys_models_only_if_made_on_its_tables`, which failed without it.
- **Cost.** Such a variant takes its own rounds.
