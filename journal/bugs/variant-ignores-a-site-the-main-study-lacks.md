# A site that only a variant could use kept its own confounding

Found by a model tester of the core under faults. Script: `variant_ignores_site_that_main_lacks`.

- **How it showed.** With no fault at all. A site with 45 days of follow-up was out of a 90-day study and in its 30-day variant. Its own effect was 0.04 to 0.076 for 0, and missed in 6 of 6 draws.
- **Cause.** The variant took the main study's models, which had never seen the site. Only sites that were silent were marked `unplanned`, which makes a site search its own rows in full. One that had refused was not.
- **Fix.** Every site of the study that sent no Profile summary is marked. All 6 draws now hold the site's effect, at -0.6 to 1.0 standard errors.
- **Test.** `test_a_site_that_the_wider_study_could_not_use_is_unplanned_in_a_variant`. The in-process runner also kept a wider study's refusals, and no longer does.
- **Cost.** None.
