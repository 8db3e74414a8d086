# New people with no deaths stopped a PostgreSQL site

**Found by** a tester (`postgres_growth_taken_for_unfinished`). 0.5.0 published. 3,000 living people were added to 8,000.

**Cause.** The unchanged `death` covered a smaller share of the new range of ids.

**Fix.** If the people have grown and the dead have not dwindled, that share is not compared. Measuring every table in the earlier version's ids would also pass new people whose conditions have yet to be loaded, and count them as free of every outcome. So for the other tables the hospital is still asked, and answers with a new `extract_date`. The cost: new people whose deaths alone have yet to be loaded pass, as in 0.5.0. Their rows are those of living people.

**Test.** `test_new_people_need_no_deaths_but_the_old_keep_theirs`.
