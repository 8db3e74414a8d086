# Who says which reading is right?

## The problem

[Some faulty tables are the same as sound ones](look-alike-tables.md), so a check must guess. Release 0.6.0 guessed in silence.

| Id | The guess | When it is wrong |
|---|---|---|
| W29, W47 | Units that differ by under a factor of 5 are the same | An effect is scaled, or profiles are flattened |
| W52 | A few blanks are unknown | Risks are up to a fifteenth too large |
| W50 | A hospital whose `male` is all 0 treats only women | The cohort has men |
| W51 | With no identifier, each row is a patient | Intervals are too narrow |
| W8 | A lacking covariate confounds with even odds | A faint bias stays |
| W28 | An unregistered word in a list is rare | Patients are left out |

The [dictionary](dictionary.md) could settle most of these, but it is the operator's, and only a hospital knows its own export. Nor did anything say which lines were wanted.

## The design

A hospital declares a few facts about each column, from a draft. Its registration carries them. At submission the coordinator folds them into the study's entries of the dictionary, and lists what is still a guess.
So no estimator has a new input, a request still stands alone, and a study keeps its readings if a hospital changes its file.

One function finds a column's doubts from its description. `site check` applies it to every allowed column, so no later question needs another line. The coordinator applies it to the standing profiles, so listing a guess discloses nothing new.

These options were weighed, and not built.

| Option | Why not |
|---|---|
| A deployed site refuses until it has declared | Every hospital of 0.6.0 would drop out on upgrading, and most guesses are right. It goes on as `run` does, and the result says so |
| A site applies its own declarations as it reads | A change in mid-study would mix two readings, and the combiner would not learn why a covariate is lacking |
| Guesses in the estimate, as warnings | A guess about time zones depends on the file's format, so the same rows would get two digests. Nearly every study has some guess, which would drown the true warnings |
| Every site's declarations in each request | That grows with the sites. A request has the commonest reading and the exceptions, and of units only who differs |
| The draft lists a column's `levels` | It would name words that three patients have, and a hospital that renames it unread would release them. W28 stays the dictionary's to settle |
| A declared unit turns off the check of the values | A wrong mapping is declared in good faith. That is the commonest fault, and the check still finds it |

A draft may be renamed unread. So it has a value only where the site would have gone on anyway. A flag that is only 1 or blank gets a line with no value.

One trap: the manual advises `died IS NOT NULL` for such a flag. A hospital that later declared its blanks zero would have given everyone that outcome. So a declared zero is not applied in a study that tests for blanks.

## A covariate that is left out

Declaring `left out` used to change nothing, though it says that the doctors know the value. The prior chance of no bias is now 2% for such sites, and not 50%. These are 20 draws of W8's world, in which seven sites of eight lack a column.

| They lack | Declared | Set aside | Covers | Mean error | Width |
|---|---|--:|--:|--:|--:|
| A confounder, but have its proxy | No | 14 | 16 | 0.0058 | 0.041 |
| The same | `left out` | 19 | 18 | 0.0005 | 0.044 |
| A column of noise | No | 0 | 19 | 0.0007 | 0.014 |
| The same | `left out` | 0 | 19 | 0.0005 | 0.014 |

I did not try other priors, or a column that confounds elsewhere and not at these sites. There the declaration would be false.

## What was not deleted

I expected declarations to replace the checks that read names, such as that for a flag named for sex. With nothing declared, one of two things would follow: a women's hospital is refused, or an exclusion of zeros passes.
So those rules stay, as the source of the draft's values. No kind of `accept` is about a flat table's meaning, so none went.

## The checker of promises

It compares what `show` returns with the stored estimate, less a list of fields that are outside the digest. `guesses` was not on that list, so four fault tests said that versions had changed.
Guesses are stored once, in the study's record of submission, as its labels are. They are now on the list, and the checker also fails if two answers for one study differ in them.

## Tests

`tests/dictionary/test_declarations.py` and `tests/end_to_end/test_declarations.py`. Six expected failures asked a check to tell two like tables apart. Each gave way to a test that the guess is listed, and that the declaration gives the right answer.

| Id | Its test | Its successor |
|---|---|---|
| W29 | `test_an_outcome_in_units_of_half_the_size_is_asked_about` | `test_a_site_that_declares_an_outcome_in_other_units_is_left_out` |
| W47 | `test_a_site_with_a_modifier_in_other_units_does_not_flatten_the_profiles` | `test_a_site_that_declares_a_modifier_in_other_units_does_not_flatten_the_profiles` |
| W52 | `test_a_few_blanks_from_a_left_join_are_asked_about` | `test_each_hospital_says_what_its_own_blanks_mean` |
| W51 | `test_an_identifier_is_found_though_sex_and_age_have_other_names` | `test_rows_that_are_taken_for_patients_are_a_guess_until_the_identifier_is_declared` |
| W28 | `test_a_word_in_a_list_that_is_like_no_level_is_asked_about` | `test_a_word_that_no_hospital_has_registered_is_a_guess_until_the_levels_are_declared` |
| W8 | `test_seven_sites_of_eight_that_have_only_a_confounders_proxy_are_always_set_aside` | `test_seven_sites_of_eight_that_left_out_a_confounder_are_nearly_always_set_aside` |

The last asks for 18 draws of 20, where the old one asked for 10 of 10. Even when declared, the fourth draw's sites stay in.

Two more marks on checks of coding were not strict. `test_a_reversed_flag_is_always_refused_among_a_few_thousand_patients` (P9) now tries up to 150 draws of swapped arms, of which 5 in the first 70 were not refused.
Its case of a reversed outcome was refused in all 70, and stays in `test_a_reversed_flag_is_found_among_a_few_thousand_patients`. `test_with_noise_a_site_in_other_units_moves_the_standard_error_by_under_a_tenth` passed 70 draws of 70, so it lost its mark.
