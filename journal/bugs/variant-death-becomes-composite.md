# A variant's `death = true` now adds to the set

**Found by** a tester (`variant_death_becomes_composite`). In 0.5.0, `concepts.event = { death = true }` in a variant meant death alone, and gave 0.010. It now means the event or death, and gives 0.152.

**It is kept.** A change touches only the keys that it names, and the result states the whole new set. But the same file changes its meaning with no error, so the changelog names this case.
