# A newcomer with another network's folder stopped a lone coordinator

**Found by** a model tester of the ledger, in `newcomer_folder_stops_lone`. [The rule on rivals](old-data-folder-erases-all.md) had caused it; 0.3.0 passes.

**The cause.** One disk stood against one. By the stores alone, this is the same as a lone foreign folder beside one sound coordinator of three, where it must stop.

**The fix.** A ledger is named after the authority that it was begun under. A store with the present authority's name has no rival of another name, and is preferred as a source.

After the authority is replaced, neither store has its name: that has [its own entry](newcomer-folder-after-new-authority.md).

**Test:** `test_newcomers_with_another_networks_folders_do_not_stop_a_lone_coordinator`.
