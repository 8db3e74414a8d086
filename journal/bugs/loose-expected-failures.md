# Expected failures that could never fail

**Found by** a review of the tests. A mark that is not strict passes whether or not its test does, so it checks nothing.

**Made strict.** Each now goes through many draws and stops at the first that fails, so that new noise does not change its verdict. They are the tests of K9, P5, P11, P15, P18, P20, P25, P27 and W46.
That of P15 asks for 0.4.0's error of 0.12, since its old limit of 0.2 took minutes of draws to fail.

**Now ordinary tests.**

| Test | Evidence |
|---|---|
| `test_a_small_subgroups_effect_does_not_pass_for_a_modifiers` | Its two profiles covered 96 and 94 of 100 draws. It takes 30 draws, where it took 10 |
| `test_nor_does_she_in_table_1` (K10) | It held in 12 of 12 studies, here and in 0.6.0. No case that always fails was found, so K10 stays listed without a test |

**Deleted,** since they describe limits that [the methods](../../docs/methods.md#limits) now list:

| Test | Limit |
|---|---|
| `test_confounding_that_is_peculiar_to_small_sites_is_removed` | W12 |
| `test_intervals_cover_where_both_bridges_are_curved`, at 2,000 rows a site. The case of 10,000 stays | W17 |
| `test_a_corrupt_site_does_not_spoil_small_sites_bridges` | W18 |
| `test_a_small_site_with_swapped_arms_is_allowed_for` | W2 |
| `test_over_six_draws_the_small_sites_allow_for_it` and `test_in_every_draw_the_small_sites_own_intervals_allow_for_it` | W20, which is closed: 95% intervals miss one time in twenty |

`test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows` had the same fault without the mark: it asked that 13 of 14 sites cover in one draw. It now asks for that share over six.

W13 and W39 did not reproduce, and are closed too.

## Checks that 0.6.0 had eased

| Check | Now |
|---|---|
| `test_a_results_curve_along_a_modifier_agrees_with_predict` had shifted its reference | Restored, with the newer form beside it |
| `test_among_four_sites_one_may_treat_the_least_sick_once_that_is_declared` had lost its effect | The same |
| A replaced site's figures had to cover three draws of four | A further test asks for 90% of 30. In 30 draws of each of its six worlds, no figure covered fewer than 27 |
| `test_a_late_third_site_may_lean_the_other_way_but_not_have_its_arms_swapped` lets a site stay in that treats the opposite patients | That is intended. Since 0.6.0 a contrary policy is refused only if the site's effect is contrary too, and the test has that case |
| `tests/site/tables/test_layouts.py` compares old snapshots with ties sorted | That is intended. Earlier releases put one patient's rows in another order, and every row is still compared |

## Marks with no `strict`

Those were loose too, so `xfail_strict` is now set for the whole suite. The test of R17 then passed on 200 seeds, so it is an ordinary test. Why it no longer fails was not traced, and what remains of R17 is among the manual's limits.
