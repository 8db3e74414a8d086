# An upgrade stops a network in which only some coordinators name etcd

**Found by** a tester (`upgrade_splits_arbiters`, H22). It is open, and has no test.

**How it shows.** One of three coordinators has `arbiter = "etcd"`, which was the default. After the upgrade all three give 503, and `status` does not name the arbiter.

**Cause.** The others now take Paxos, and coordinators with different arbiters do not hear each other.

**What is done.** The upgrade's steps say to set it on all or none. `status` should name the mismatch.
