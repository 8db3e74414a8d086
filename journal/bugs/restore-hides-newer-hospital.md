# A restore hid a running hospital that had joined since the backup

**Found by** a tester: `restore_hides_newer_hospital`. A study with no rule published on a third of the patients, and did not list the hospital.

**The cause.** Its registration was lost, and a doubt bars registering. Every list of sites is made from registrations.

**The fix.** When such a site calls, the coordinators register it with no columns and an unknown size, so that it shows as `stuck` and studies wait for it. Only a node that ran through the restore is listed so, or a hospital that had never started would hold up every study. Any other stays unknown until its doubt ends.

**Tests:** `test_a_running_hospital_that_joined_after_the_backup_is_listed_while_it_is_in_doubt`.
