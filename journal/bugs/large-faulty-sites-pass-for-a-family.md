# Two faulty hospitals with most of the patients passed for a family

**Found by** the list of known bugs: W38.

**How it showed.** The two largest of twelve hospitals lost half of their treated patients' events. None of 30 intervals covered, and the error was 21 standard errors. With under half of the patients they would have been replaced.

**Cause.** Sites that hold most of the patients cannot be discordant, and only one site could lie apart. So nothing allowed for two.

**Fix.** Sites that would be discordant but for their size lie apart. `two-largest-lost-events` now covers in 30 of 30 draws, and `two-largest-no-effect` in 27, from none. In `two-largest`, `two-largest-varied` and `family`, which are sound, no figure of 30 draws changed. Two such hospitals that truly differ from all the rest get the wide interval too.

**What is left.** The estimate stays at face value, since the result's published rule lets sites be replaced only by others that hold most of the patients. Faulty sites that are over a fifth of all still pass for a family.

**Test.** `test_two_faulty_sites_of_ten_lie_apart_though_they_hold_most_of_the_patients`.
