# Stata's times of day in 1899 were read as dates

Found by a model tester of SAS and Stata files. Script: `stata_excel_times`. Its file was written by pyreadstat; we had no Stata to confirm that it imports a spreadsheet's times so.

- **How it showed.** A difference of two times was in days, so an effect of -1 hour read -0.042.
- **Cause.** A column with a clock's format was a time only if its values lay in the first day of 1960.
- **Fix.** Either of the last two days of 1899 counts too. At first a column could span both, and the next tester's `stata_overnight` had overnight times folded into one day: +0.04 for -1. Such a column stays dates.
- **Test.** `test_a_value_means_what_its_format_shows`
- **Cost.** None.
