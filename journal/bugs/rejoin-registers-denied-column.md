# A site rejoined under its old policy

**Found by** a model tester of the release guards, with `rejoin_registers_denied_column`. Its first registration named a column that had since been denied.

**The fix.** A withdrawal drops the offer, and a registration is sent only while the policy is the one that it was made under.

**Test:** `test_a_site_rejoins_under_its_present_policy`.
