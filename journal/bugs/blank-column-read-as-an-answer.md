# A column that was blank throughout was read as "no" for everyone

Found by a model tester of the clients and connectors. Scripts: `outcome_is_not_null_blank_site`, `exclusion_is_null_blank_site`,
`least_drops_blank_date`, `competing_blank_site`, `derived_covariate_blank_site`.

- **How it showed.** One site never fills a column, and is included with no warning.

  | The study reads | Estimate | Truth |
  |---|--:|--:|
  | The outcome `died_on IS NOT NULL` | -0.067 | -0.1 |
  | The cohort `hospice_on IS NULL` | -0.050 | -0.1 |
  | The time `LEAST(died_on, last_seen) - admitted` | -0.085 | -0.125 |
  | A competing event | -0.174 | -0.139 |
  | The confounder `diabetes_on IS NOT NULL` | -0.061 | -0.1 |

- **Cause.** A blank column was noticed only by the blanks that it gave, and these forms turn a blank into an answer. The
  comparison with other sites covered only flags of zeros.
- **Fix.** One convention, `Filled`, for every column whose blanks a study reads as an answer. It has the limits of a flag
  of zeros: a refusal for an outcome or a common exclusion, and a lacking column otherwise. Whether a column is blank is
  already in the catalogue, and the expected count goes through the rule for decisions.
- **What must pass.** Sites may keep one thing in different columns. So a site stays if it fills a column of the same role
  that most of the first one's users leave blank. `COALESCE` between columns is left alone, except in a follow-up time.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** A site that truly has no such patient, where 50 are expected, is refused, as it is for a flag.
