# A site whose flag was Y or blank counted as having no patients

Found by a model tester of the clients and connectors. Script: `text_flag_or_blank_counts_as_empty`.

- **How it showed.** Under `hospice <> 'Y'`, the result said "100% of all" without a third of the patients, and gave -0.101 for -0.05.
- **Cause.** In a cohort, only a number that was 1 or blank was taken for a left join.
- **Fix.** So is a word for yes. While such a site is away, its tally of that column does not bound its cohort.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** None measured.
