# Products of two flags pushed age by level off the basis

**Found by** a model tester of the fixes to estimates (`flag_products_crowd_out_age.py`). With payer, race, sex and age as modifiers at 8 sites of 10,000, and an effect that
rises with age in one race, `predict` gave -0.23 (-1.06 to 0.61) for -1.5. 0.3.0 gave -1.43.

**Cause.** The [products of two flags](product-of-two-flags.md) shared at most 18 places with those that have a number, in the order of the modifiers.

**Fix.** Pairs with a number get their places first, and pairs of flags what is left. A study in which all pairs fit keeps its request. The script now gives -1.41 (-1.84 to -0.98).

**Cost.** Where the pairs with a number fill the places, two flags have no product, as in 0.3.0.

**Test:** `test_modifier_levels.py::test_products_of_levels_leave_room_for_age_by_each_level`.
