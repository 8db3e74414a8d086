# A site's absence turned off the check for a reversed outcome

Found by a model tester of the core under faults, in `away_site_turns_off_reversal_check`. [The entry on late sites](late-sites-confounding-not-learned.md) has the cause, the fix and the test.
