# A restore dropped an offline hospital that had come back since the backup

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `rejoined_hospital_vanishes_in_a_restore`.

- **How it showed.** A study published as complete on 2,000 of 6,000 patients, and `status` said `withdrawn`.
- **Cause.** The restored log had the withdrawal and not the rejoining, and studies leave out any site that has withdrawn.
- **Fix.** Witnesses repeat a digest of who is out. If that differs, and decisions are lost, each site that the backup has as out is listed in studies as absent, until it calls or is removed. It is still asked nothing. We did not do this after every restore, since each hospital that had ever left would then hold studies up. So with no witness running, the hospital is still left out until it calls.
- **Test.** `tests/simulation/test_forgotten_sites.py`
