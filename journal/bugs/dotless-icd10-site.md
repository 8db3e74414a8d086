# A site that wrote I509 for I50.9 had no events

Found by a model tester of the clients and connectors. Script: `dotless_icd10_site`.

- **How it showed.** -0.066 for -0.1, with the site included. In a cohort, it would count as having no patients.
- **Cause.** Among many codes a site was refused only if nearly all were strange, and I10 is alike in both spellings.
- **Fix.** A site refuses if enough patients would match a test but for a point, on either side. That needs no other site,
  and works for rare codes and in any role. Naming both spellings is a remedy. It used to be refused among a few dozen
  codes, as each spelling was then required of every site.
- **Not chosen.** Refusing any outcome that never holds. A children's hospital may well have no heart failure.
- **A wrong first try.** The refusal gave example codes, and the release gate withheld it for holding numbers.
- **Test.** `tests/cohort/vetting/test_hidden_miscodings.py`
- **Cost.** One more pass over the column.
