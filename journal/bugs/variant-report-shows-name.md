# A variant's own report with `--hide-names` was headed "nomgh"

- **Found by** a model tester of the clients, in `variant_report_shows_name`. 0.3.0 did it too.
- **Cause.** The [two](hidden-name-run-together.md) [earlier](hidden-name-beside-another.md) fixes search the names of variants that choose sites. Only the series' report was given those names, though each variant's title ends in its own.
- **Fix.** The report of a study in a series fetches the series' members, and hides the same words.
- **Cost.** One more call for such a report.
- **Test:** `test_a_variants_own_report_hides_the_names_in_its_name`. The script now passes.
