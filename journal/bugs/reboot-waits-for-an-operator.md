# After a reboot with one site down, studies waited for an operator

**Found by** reading [the fix of L7](old-disks-serve-unconfirmed.md), of which it is a regression. Submissions got 503 until someone ran `status`.

**The cause.** A reboot is a silence of over 5 s, so no site had kept watch, and the only other evidence was a call from every site.

**The fix.** [Most sites will do, if they ran throughout](../reboots-with-a-site-down.md).

**Test:** `test_a_reboot_needs_no_operator_if_most_sites_ran_throughout`.
