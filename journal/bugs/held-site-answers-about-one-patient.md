# A site that had approved nothing told of one patient

**Found by** a tester, with `open-guards/held_site_answers_about_one_patient.py`. At a site with `approval.hold`, the study of each of 6 patients with HIV was refused at once, and that of each of 6 without was held.

**The causes.** There were three, and any one fix would have passed the script.

1. The site compiled a held study's cohort, so that `site held` could say whether it passed the budget. Any error of that work was sent as a refusal.
2. Criteria could overflow, and did so only if a record reached them. The script moved a last day past what a date holds. The same could be done with no ATLAS at all: eleven sets that each stockpile the last overflow 64 bits for a patient with 200 long supplies.
3. `translated` took any chain of criteria, such as twelve stockpiles or thirty exits.

A fourth was found by reading. An unreadable end date stopped a study only if one of the records that it had fetched was in the faulty batch.

**The fix.**

1. A held study is held before anything is computed for it. The budget judges it once it is approved, and holds it again if need be. That costs the hospital a second approval for such a study. Computing the flag and hiding every error was the other way. It was not built: the delay, a kill for memory and the `stuck` state would each still have told.
2. Every computed day goes through `bounded`, which keeps it within 10 million days of 1970. No stored date is moved.
3. `study/omop/shapes.py` has the grammar of what the importer makes. The first form took only whole definitions, and refused the short chain by which `atlas_fields_pass_bar.py` tests a bar. A chain that stops early does no more work, so it is accepted.
4. A study that reads a table's ends stops if any of them is unreadable, as `site check` already said. The pages' own bounds tell that, so nothing is read.

A pinned task of OMOP tables is now held even if its cohort is gone, since only compiling could tell. For a flat table, which no study changes, the site still looks first.

**Tests:** `tests/site/omop/test_one_patient.py`.
