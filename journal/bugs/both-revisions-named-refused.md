# A site with ICD-9 years was refused though the study named both revisions

Found by a model tester of the last fixes to the estimates. Script: `both_icd_named_refused`.

- **How it showed.** `dx LIKE 'W19%' OR dx LIKE 'E888%'` was refused, and so were `dx <> 'none'` and `ward = 'ICU'`.
- **Cause.** [Our check on revisions](site-midway-between-code-systems.md) took any constant that begins with a letter for an ICD-10 code.
- **Fix.** It must begin with a letter other than E or V, and then a digit.
- **Test.** `test_a_word_or_a_lettered_code_of_the_ninth_revision_names_no_revision`, whose three cases failed without it.
- **Cost.** A study that names an ICD-10 code in E or V, or a bare letter, got no such check, [until most did](e-codes-escape-the-icd-check.md).
