# A late site's missing outcomes had no model

Found by a model tester of combining unlike sites, in `late_site_missing_outcomes`. [The entry on late sites](late-sites-confounding-not-learned.md) has the cause, the fix and the test.
