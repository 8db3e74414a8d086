# Under a new authority, a newcomer with another network's folder stopped a lone coordinator

**Found by** the project's developers, as what was left of [the first fix](newcomer-folder-stops-lone.md).

**The cause.** That fix prefers the store that is named after the present authority. Once the authority is replaced, neither is, so one disk stood against one.

**The fix** (`Standing.claim`). Failing the name, the store that holds the present authority's list of coordinators is this network's. `grow` writes that record before any newcomer starts. Equal claims are decided by counting disks, as before.

**Two wrong turns, both on paper.** A note in the home of the ledgers that it has served would also vouch for a machine that was reused from staging. And ranking sources by each store's own claim could have put an older store
before a newer one of the same network, which had not yet got the latest list; so the ranking takes the best claim of each network.

**The cost.** One more flag in a heartbeat.

**Tests:** `test_nor_do_they_once_the_authority_has_been_replaced`, and on real processes `test_a_newcomers_foreign_folder_does_not_stop_a_lone_coordinator_under_a_new_authority`.
