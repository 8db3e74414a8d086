# A spreadsheet's date serials are read as numbers: no wrong answer was found

**Found by** a developer, who saved a table in 74 ways. A column of serials such as 44562 was read as numbers, with no message.

**Cause.** Nothing in the file tells such a date from a cost.

**Not changed.** We ran 18 studies of three hospitals, with serials at one, at all, or in one of two columns. The dates were a threshold, a subgroup, a difference, a comparison, a covariate or a modifier.
In ten, each hospital with serials was refused, with the column named. The other eight were within 0.05 of the estimate from true dates, which was about 2.1, since a serial counts days too. Guessing would turn some costs into dates.
