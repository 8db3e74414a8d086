# A withdrawn site's old disk registered a new extract

**Found by** a model tester of the hospital's controls, with `withdrawn_old_disk_registers`, in 3 of 3 runs. The registration was the site's first call, and its only way to learn that it had withdrawn.

**The fix.** The enquiry that [comes before a first registration](old-disk-brings-old-policy.md) also says whether the site is kept out.

**Test:** `test_no_old_disk_ends_a_withdrawal_even_one_that_had_rejoined`.
