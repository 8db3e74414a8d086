# A variant took models that were planned on another set of sites

Found by a model tester of the core. Script: `series_resumed_after_site_joins`.

- **How it showed.** A restart cut a series short, a hospital joined or withdrew, and the series was repeated with its key. A later variant gave +0.0023, and the same study alone -0.0007, with nobody listed as missing its planning.
- **Cause.** The main study's models were reused if the tables matched at the sites that both studies had.
- **Fix.** Both must have the same sites. Otherwise the variant is planned alone, and the two digests now match.
- **Test.** `test_a_variant_takes_the_main_studys_models_only_if_made_on_its_tables`, whose cases `joins` and `leaves` failed without it.
- **Cost.** Such a variant takes its own rounds.
