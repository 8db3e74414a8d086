# A long number froze every coordinator

**Found by** a tester, with `open-guards/long_number_freezes_coordinators.py`. A `value` with two numbers of 3,000 digits held the interpreter for minutes.

**The cause.** In `\d+\.?\d*` a run of digits can be split anywhere, so a match that fails tries every split of both numbers.

**The fix.** The pattern is `\d+(?:\.\d*)?`, which has one reading. The numerals of conditions had the same pattern, and the same fix.

**Test:** `test_a_long_number_is_refused_at_once`.
