# A sound site was refused for having been away

Found by a model tester of the core under faults, in `late_site_refused_for_being_late`. [The entry on late sites' units](late-sites-lose-the-vote-on-units.md) has the cause, the fix and the test.
