# Envelope keys were never replaced

**Found by** the list of known bugs: K17. Recorded envelopes, and a theft of most keys years later, gave exact sums.

**Cause.** A coordinator had one key. Deleting it was the only renewal, and that closed any published study whose next version needed its envelopes.

**Fix.** A running coordinator makes a new key every 30 days, and keeps the one before. It discards a key only when no study is open that may have used it, so a long `late_days` or a long wait takes no key from a study that needs it.
The key's date is in its file, since a file's own time changes with a copy.

A ring of keys, one for each month with an open study, was not built. The oldest open study would keep all of them, just as it now holds up the change.

**Cost.** Sites fetch the list of coordinators once more for each change. One that answered a pending study unsealed, since it could not seal, is asked again, as after any change of keys.

**What is left.** A site accepts an old key of a present coordinator, if a lying one shows it. That helps only a thief who took the key while it was in use, and removing and adding that coordinator ends it.
An expiry that sites enforced would stop all sealing when one coordinator stayed down.

**Test.** `test_an_old_key_is_replaced_and_is_destroyed_once_its_studies_have_closed`, on a real network. It replaces the expected failure `test_an_old_envelope_key_is_replaced`, which aged the file's own time and had no open study.
