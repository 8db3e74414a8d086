# Late answers 2 s apart made two versions

**Found by** a model tester of the core under faults, in `late_pair_gets_two_versions`.

**Cause.** A late answer waited for others only while another silent site was already online.

**Fix.** It waits 5 s while any site is silent.

**Test.** `test_changing_sites.py::test_late_sites_that_return_a_moment_apart_share_a_version`.

**Cost.** A late version that is not the last comes up to 5 s later.
