# `predict` subtracted zoned timestamps as clock times

**Found by** a developer, by reading the code (W64).

**Cause.** A site keeps each instant's offset from UTC beside it. A profile dropped it.

**Fix.** Profiles keep their offsets too, from a file or a data frame. Bundles of earlier methods predict as they did, which is how their sites read such times.

**Test.** `test_two_zoned_times_in_a_profile_are_subtracted_as_instants`.
