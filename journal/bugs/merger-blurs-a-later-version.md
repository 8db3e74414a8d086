# A small late site cost a later version a subgroup, or its precision

**Found by** a tester of [the first fix for short batches](../short-batches.md#the-first-design), as `late_small_site_erases_subgroup` and `late_strict_site_widens_headline`. No release had it.

**Cause.** A merger has more noise, and so higher floors. It also takes the most noise that any member asks for. The fix looked only at whether the two arms opened.

**Fix.** A merger is used only if it shows all that its parts did. A site that asks for more noise joins no total that has opened. The small site then stays out, as in 0.5.0.

**Tests.** `tests/disclosure/test_merging.py`.
