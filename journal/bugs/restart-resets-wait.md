# A restart began `wait_s` again

**Found by** a model tester of the coordinators, in `restart_resets_wait`.

**How it showed.** With `wait_s` = 45 and restarts in turn every 30 s, a study that met its rule was still pending at 100 s.

**Cause.** A study's age was stored only when a round closed.

**Fix.** One coordinator notes each waiting study's age in the ledger, at gaps of 4 s or more that grow with the age and with its own
uptime, and are at most a tenth of the wait (`scheduling/ages.py`). A coordinator that starts reads the last note. `late_days` and the
metric use the same age.

**Test.** `test_changing_sites.py::test_restarts_do_not_begin_the_wait_again`, with one coordinator and three. The script now
publishes at 57 s, after six restarts.

**Cost.** A few dozen empty records for a study that waits a week. Time when every coordinator is down does not count.

**Considered.** Gossip does nothing for a lone coordinator. A calendar that jumps would publish early, which the rule forbids.
