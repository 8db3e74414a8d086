# A site that coded a modifier 1 and 2 had its "no" patients counted as "yes"

Found by a model tester of the clients and connectors. Script: `modifier_coded_one_two`.

**How it showed.** One of four sites coded a flag 1 for no and 2 for yes. It was warned of, and left out of Table 1 and the subgroups. But the modifier's level 1 was 1.33 (1.23 to 1.44) for 2.

**Cause.** Only a numeric modifier on another scale took a site out of the curves. A category's odd levels were taken to fall under "any other level", which holds for words but not for numbers.

**Fix.** A site that is flagged on a modifier whose usual levels are whole numbers is left out in the same way, and named in `omissions`. The script gives 2.01 (1.87 to 2.15).

**Test.** `test_a_site_that_numbers_a_flag_from_one_is_left_out_of_its_curve`.

**Cost.** A sound site where over 5% have a numbered level that is not in general use is left out of the curves too. Where shifted codes make the column a number, no site is flagged: the script's two such cases cover, in intervals seven times as wide.
