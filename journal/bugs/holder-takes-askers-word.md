# A holder gave its share of a closed study, or of a site that had withdrawn

**Found by** the review of sealed sums: K18.

**Cause.** It checked only that the ledger had once fixed the batch.

**Fix.** It also reads the study's last stage, and its own roster. It refuses if the study has closed, or if a member has withdrawn or rejected it. An honest driver that was behind tries again without that site.

**Test.** `test_no_share_is_given_of_a_closed_studys_batch_once_a_member_has_gone`.
