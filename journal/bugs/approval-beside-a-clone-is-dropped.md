# An approval was confirmed and dropped, once a clone had taken the lease

**Found by** following a tester's lead: standbys that are clones, with one host name and one path.

**The cause.** Such machines have one *place*, and `site approve` compared places. So the machine that had lost the lease said "Approved", while the study waited on the other.

**The fix.** A running node notes whether the lease names that very run.

**Test:** `test_no_study_is_approved_on_a_machine_whose_clone_has_taken_the_lease`.

**What else clones change.** With one place for all three machines, 199 of 200 schedules of the simulator's `decisions` kept every promise. The other was L1: the homes and the deciding machine both went back within
about two seconds of a withdrawal, and only a second place that had not called would have kept the doubt. A clone that starts takes the lease at once, as a restarted node does. Until both run together,
it cannot be told from the first machine on an old disk, since every byte and name is the same.
