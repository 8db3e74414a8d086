# A report with hidden names still gave hospitals away

The case `hide_names_inside_a_label`.

- **How it showed.** `nonmercyreferrals` kept its name. A variant's label stood beside the number of the site that it left out, and so named it, by any nickname. And a variant's own report numbered the sites afresh.
- **What we did.** A word of the analyst's labels that holds a name anywhere is hidden wherever it stands, warnings included. A study that chooses sites is shown without its label, which replaces two rules for reading such labels.
  Sites are numbered by version 1 of the series' estimates, and the rest by the size of their tables.
- **Cost.** A label such as `lowest_risk` is hidden in a network with a hospital called `west`.
- **Test.** `tests/console/test_hidden_names.py`.
