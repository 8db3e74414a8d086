# Values with no code were scored as the first level

**Found by** model testers of a hospital's node and of combining unlike sites, in `late_site_loses_a_confounder`.

**How it showed.** A site missed the first round of a narrow cohort, and had blanks in a flag that was never blank elsewhere. The
headline was -0.063 for -0.099, and the site's own effect -0.013, with no warning of it.

**Cause.** The encoding came from the sites that answered. A blank or a level that it had no code for took the first level's.

**Fix.** In two parts.

- The planner adds the blanks, levels and lacking columns in the registration of each participant that did not answer
  (`planning/cohort/unheard.py`). Those describe whole tables, so they have no say in a number's scale. A flag with two or more
  further values at some site gets its levels' rates of treatment. A variant takes a wider cohort's codes only if they express its own.
- A site checks that the encoding can express its rows, and refuses if not (`site/cohort/unforeseen.py`). That is left for a table
  that the plan never saw. It takes 33 patients and 0.5%, by the keyed noisy threshold of every decision.

**Test.** `tests/planning/test_late_sites.py`, with six codings, both foreseen and not. The script now gives -0.1020, and
-0.1020 with no fault.

**Cost.** A late site that has refreshed its table, and has a new kind of value, does not contribute. Below the thresholds such
patients still share a code.

**Considered.** A refusal alone would leave out, in every study, a hospital that holds studies for approval. A spare code in
every column would make each flag a category, which takes 16 times the bits.
