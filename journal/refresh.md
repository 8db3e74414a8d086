# The hospital says when an export is whole

**Problem.** Release 0.6.0 read a source whenever a study began, and guessed whether it was whole. It had seven guesses:

| Guess | Where |
|---|---|
| A table's share of patients' observed years fell by a tenth | OMOP files |
| A table lost a range of ids or of dates, or a tenth of its rows since it was truncated | OMOP schemas |
| New people had no deaths yet | The same |
| A new file began as the last did, and was a tenth shorter | CSV and transport files |
| Writes to the server had paused | Queries |
| A partition had no file | Folders |
| A stray file was a backup if three quarters of its records were in the table | OMOP files |

Each came from a wrong answer, and each left a pair of sources that no rule could tell apart. A table that is half loaded in no order has the rows of a corrected one (W34). New people whose deaths are yet to come look like living people (W69), and
new people with no measurements like an unfinished load (R23). A slow batch looks like the end (R9). The last guess gave a risk of 0.116 for 0.159 (W73, `overlapping_part_passes_for_backup`).

**Choice.** The job that exports the data knows when it has finished, so it says so, with `fedeffect site refresh`. That copies the source, and then replaces `record/manifest.json`, which lists each part with its rows and a checksum.
A load that is killed or finds no room leaves the old manifest and its copy. All seven guesses are deleted.

The manifest is the hospital's word on the source's *bytes*. The copy is a function of those bytes, the settings and the release. So the node may make it again by itself, for new settings or after damage, if it reads the same checksums. `data` stays safe to empty.

OMOP tables had three routes: Parquet read in place, other files copied for each study, and a schema queried for each study. Now a source only gives Arrow batches (`files.py`, `postgres.py`), `loader.py` checks them, and studies read `store.py`.
The store is one Parquet file for each part. [A store in the order of patients](event-store.md) has since replaced it.

**What was weighed.**

- *A manifest with no copy,* with studies reading the listed files in place. It is less code and no disk. But a database has no fixed version to point at, and a source that never rests could serve nothing. Not built.
- *Serve the old copy after a change.* No study would wait. But a patient who opted out would go on being studied by a site whose job has died. So that needs `max_age_hours`, which states the delay.
- *Decline new studies in place of waiting.* A nightly export would then drop the hospital from every study of that hour. They wait, under their coverage rule. They are declined only once a refresh has failed on the source's bytes, as 0.6.0 did after 30 seconds.
- *Compare only sizes and times.* A remount, a `chmod` or a copy to a new disk would stop a site. So a file whose stamp differs is compared by its checksum, and only if every name and size is the same.
- *Load only the tables that the policy allows.* A database would then need a refresh whenever the policy widened. All are loaded, as all of a flat table's columns are, and a table's fault is kept until something reads that table.
- *No load at a site's first start.* It is one rule fewer, but every first start that follows the old manual would wait. Whoever starts a new site is there to see it. A home that has run before does wait, since a service may restart in the middle of an export.
- *Every single file needs no command,* which was my first plan. A CSV file that is written where it lies is then read half way, with the guess that caught some of those now gone. The inode alone cannot tell: ext4 hands the same two back in turn, and a job that moves yesterday's file aside writes to a new one.
  A file counts as written in place if its last change was a write, and it has the old inode or is newer than its folder's last change.

**What stays a judgement.** One check, at loading, for files that overlap or are left over.

- A stray OMOP file is judged by what it adds to each concept. So a backup whose records have since been corrected is now asked about, where 0.6.0 let it be. It has the rows of a part that the table lacks.
- Two runs of a flat folder that repeat most rows are asked about, whatever their events. 0.6.0 read them if their events differed, which let a second export through (W68). A next quarter with the same values in nearly every column has those very rows, and needs `accept` once (R23).
- An old export whose records all differ (W65), and a first file that was cut at the end of a row (W30), show in no byte. The manifest prints each file's rows, and `--rows` compares them with the job's own count. With neither, the hospital's word stands, so both keep their expected failures, as R23 does.
- Rows of zeros at the end of a SAS or Stata file still mean an unfinished copy, unless every column is a flag (R10).

**The cost.** A site of 200,000 patients and 63M events, in 237 MB of Parquet, loaded in 8.8 core-seconds with 365 MiB, and its store took 226 MB. Release 0.6.0 read such files in place, so that is all added to `run` and to each refresh. Verifying the whole store takes 0.06 s.
Half of the time goes on writing Parquet. Of eight settings for that, Arrow's default was about the quickest both to write and to read (0.44 s and 0.13 s for 12M rows, against 0.55 s and 0.16 s), so it replaced the zstd of that measurement. These are single runs on a busy machine.

**A wrong first version.** The store was verified once, when it was opened. But the manual promises that no damaged byte reaches a summary, and DuckDB does not check a Parquet page's checksum. Each table is now verified before each cohort's first scan of it.

**Tests.** `tests/site/loading/` has each kind of change, for files and for PostgreSQL, with kills at four points and a full disk. These went with the guesses:

| Removed | Successor |
|---|---|
| `tests/omop/test_refresh.py`, `test_truncation.py`, `test_a_partition_that_is_being_written_is_waited_for`, and the eleven tests of half-loaded schemas in `tests/data/omop/test_postgres.py` | `test_any_change_waits_for_a_refresh_and_for_nothing_else`, its twin for a schema, `test_an_export_that_is_under_way_is_never_read`, `test_a_lone_file_is_whole_if_it_was_renamed_and_not_if_it_is_being_written` |
| The four tests of watching a query | `test_no_batch_of_a_reload_is_registered_or_studied` |
| `test_extracts_of_a_schema_give_the_same_cohorts` | None is needed: extracts now come from the store, whatever the source |
| `test_like_rows_with_events_of_their_own_are_no_second_export`, and the expected failure of W68 | `test_runs_that_repeat_most_rows_are_read_once_the_hospital_says_so` |

Tests that replace a running site's tables gained the command. Two had their data changed with the rule. `test_records_that_the_table_has_stop_nothing` no longer has corrected records, and in `test_a_year_of_monthly_rows_of_the_same_patients_is_read` a measurement now differs from month to month.

**Outside cases.** Eight change a database or a folder under a running site, and now wait for the command. Each passes, with its control, in a copy that has `fedeffect site refresh` after the change and no other edit:
`folder_partition_being_rewritten`, `postgres_foreign_tables_stay_stale`, `folder_changes_unseen`, `folder_partition_renamed`, `postgres_latin1_crash`, `postgres_retyped_column`, `postgres_reload_partial` and `omop_retired_barred_concept`.
The function that loads a schema for the second of them, and for `postgres_reload_empties_table`, also had to be taught pandas 3's type for text.

**Under load.** For 70 seconds a job rewrote a running site's CSV tables in place, in random order and half a file at a time, with 700 and 1,400 patients by turns. It ran 11 refreshes, and three more that were killed.
Of 59 dry runs, 28 counted the site, each at the size of a whole export. In the other 31 it gave no count, since a dry run does not wait for a site that is stuck.

**Everyday forms.** A flat table was saved in 78 ways and an OMOP table in 50. That found [two faults](bugs/thousands-points-read-as-decimals.md) in the second. One kind is left: a no-break space or full-width letters inside a word make another category.
Folding those would also rewrite levels such as `m²`, which the estimates of earlier releases name.
