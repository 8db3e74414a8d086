# A study was planned from today's roster

**Found by** model testers of the coordinators, a hospital's node and the operator's tools.

| Script | How it showed |
|---|---|
| `outsider_shapes_study` | A hospital that joined later moved the estimate from -0.0181 to -0.0184 |
| `new_hospital_fails_waiting_study` | One that allowed no column failed every waiting study |
| `study_mixes_two_extracts` | Old rows were scored with a new extract's encoding: -0.070 for -0.10 |
| `extract_date_of_later_table` | The result gave the date of a table that it had not used |
| `first_upgraded_site_sets_units` | One small site in Fahrenheit set the units, and the four sound ones refused |
| `upgraded_study_other_digest` | A study that an upgrade restarted gave -0.0202, and then -0.0227 |

**Cause.** The plan read the latest registration of every member, when the first round opened and again when it closed. Nothing
tied an answer to a registration, and the round's request stood even when the registrations behind it had changed.

**Fix.** A site names each version of its table by a keyed hash, in its registration and with each answer, beside the date. The plan
reads each participant's registration of the table that it answered from, or its latest if it has not answered. When the first round
closes or would fail, its request is worked out again, and if that differs the round is asked again. A study stays queued until
most of its sites have standing profiles, and does not fail in its first round while a silent site has none.

**Test.** In `tests/coordinator/scheduling/test_changing_sites.py`, the tests of planning, of asking again and of standing
profiles. `tests/site/test_rounds.py` has the site's half.

**Cost.** A round more when a table changes just then. In an upgrade from 0.2.0, a lenient study waits until most sites have upgraded.

**Considered.** Stamping an answer with the registration that is current when it arrives needs no new field. But a site may
register a new table while it still computes on the old.
