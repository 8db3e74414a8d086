# A series put one outcome's effect under another's name

Found by a model tester of the study language and clients. Script: `series_mislabels_outcome`.

- **How it showed.** "death, unplanned" was the effect on unplanned readmission, -0.076, under "Risk difference in
  died".
- **Cause.** A variant kept its parent's label.
- **Fix.** The label is the study's own outcome, for stored series too. A variant that sets `outcome` is run for the
  main study only.
- **Test.** `tests/study/test_series.py`
- **Cost.** A variant that only narrows the event has a plot of its own.
