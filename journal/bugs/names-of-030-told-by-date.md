# A coordinator that 0.3.0 added is told from a removed one only by date (open)

**Found by** the project's developers. If a home's list was made by 0.3.0, and the home is copied without its files' times, it takes a coordinator that 0.3.0 added later for a removed one. A member must then renew its certificate if it knows no other.
A coordinator's home from when it was alone refuses the others' list, and serves alone until a mark stops it.

**Mended for lists of this release.** They state the time by which every certificate had been signed, so no file's time counts. Any `grow`, `move` or `shrink` makes one.

**Why no fix covers the rest.** Take a list of 0.3.0 without c2, and a certificate for c2 that is dated Tuesday. If c2 was removed on Wednesday, the key must be refused. If it was removed on Monday and added again, it must be admitted.
The list and the certificate have the same bytes in both, and 0.3.0 recorded neither the time of a change nor a coordinator's key. Admitting both would let a removed key send a list of its own, and so take over the ledger.

**Tests:** `test_a_dated_list_needs_no_date_from_its_file`. Expected to fail: `test_a_copied_home_admits_a_name_that_an_old_release_added_again`.
