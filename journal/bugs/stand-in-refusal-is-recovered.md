# A site that rejoined said that it had lost its record

Found by a model tester, who withdrew a site during a study and then rejoined it.

**How it showed.** The site logged `record_lost`, and its release log gained a refusal that it had never sent.

**Cause.** Coordinators put a refusal in the place of a withdrawn site's answer, and keep its pin. An answer with a pin was taken for the site's own.

**Fix.** The refusals that only coordinators make are not listed to the site. They still mark the study for its privacy budget. The refusal that stands for a rejection is still listed, since a site sends the same words.

**Test.** `tests/coordinator/test_sites.py`.
