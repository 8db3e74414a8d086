# One outcome moved the entry stay, or let transfers count in another

Found by a model tester of combined options. Scripts: `secondary_outcome_prolongs_the_entry_stay`, `days_in_hospital_make_transfers_count`, `atlas_readmission_counts_transfers`.

- **How it showed.** A secondary outcome turned 0.20 against 0.20 into 0.18 against 0.10, and a measure of days moved a null count to -0.3. An ATLAS readmission gave 0.28 against 0.52.
- **Cause.** The stay was joined from the sets of all like outcomes, but for ATLAS ones and those with a measure of days.
- **Fix.** [Stays are built from the visits alone](../stays-of-the-patient.md), and each outcome judges its own transfers.
- **Test.** `tests/data/omop/test_transfers.py`
