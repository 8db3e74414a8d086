# A binary outcome of a landmark series was run with no landmark

**Found by** a tester, as `binary_outcome_drops_landmark`. A drug that does nothing got -0.086, by immortal time. 0.5.0 has it too.

**The cause.** A change of `outcome_type` took all of `[follow_up]` away, though its landmark also chooses the patients and their arms.

**The fix.** The one place that takes it away refuses to, if it has a landmark, unless the section says `follow_up = ""`. That holds for variants too. Only a timed outcome can have a landmark, so the file has no reading that keeps both.

**Tests:** `test_a_landmark_is_given_up_only_in_so_many_words`.
