# A site that withdrew under 0.3.0 never had its policy kept

A lead from a reviewer's reading, which we reproduced on an upgraded network. Script: `withdrawn_030_policy`.

- **How it showed.** After the upgrade the hospital denied a column. Its standby rejoined, and answered for that column.
- **Cause.** A withdrawn node sent its policy only if it differed from the last that it had sealed, and this one had sealed none.
- **Fix.** [The same as for a restore](restore-loses-withdrawn-sites-policy.md): the network does not have its policy, so it sends it.
- **Test.** `test_a_withdrawn_site_that_has_never_sealed_a_policy_has_its_denial_kept_once`
- **Cost.** Two calls and one record, once, for each such site.
