# Patients who return each year passed for a second export

**Found by** a tester, who put twelve sound layouts of a folder through the check for a second export. 0.7.0 compared only files with a run's id in their names, so it read them all.

**How it showed.** A folder had one partition for each year, and nine in ten of its patients came back each year. It was refused as "exported twice", with 600 to 60,000 rows a year.

**Cause.** The check leaves out each column in which the parts share no value, since that may be a time of export. So it left out the date of admission, which alone told the rows apart.

**Fix.** A column of dates with over three different days is always compared. A true second export has the same dates of care, and is still refused. One whose dates were all moved clear of the first's would now pass.

**Open (R23).** A table of four coarse columns that was sorted, and then dealt row by row into parts, has the same counts in each part. It is refused, where 0.7.0 read it. Only the identifiers tell it from a second export, and those may be drawn anew for each.

**Tests:** `test_patients_who_return_each_year_are_no_second_export`, and the expected failure `test_a_sorted_table_that_was_dealt_into_parts_is_no_second_export`.
