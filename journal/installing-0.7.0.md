# Installing 0.7.0, and upgrading to it

Does the release install outside a checkout, and does all that a user of 0.6.0 has still work? Release 0.6.0 is commit `d8bc480b`.

## An upgrade, by the changelog

Release 0.6.0 made a network of three coordinators and six sites, each a process with its own enrolled home. Three sites were flat: a Parquet file, a CSV file and a folder. Three held OMOP tables, one of them as CSV files.
It published eight studies: sealed and unsealed, on treatment, a series, and one without a site. Two more were left waiting in Score. We then followed the changelog's steps three times: with each of 0.6.0's arbiters, and again at `7a6ef45c`.

| Check | Found |
|---|---|
| The eight studies, exported again | Every member of every bundle has the same bytes, and audits. Each gives its report. In `show --json` only `closed` changed, for the study that lacked a site |
| The two pending studies | They started again, published and audited. In the first run the flat one failed its coverage rule instead, rightly, since we had withdrawn one of its sites |
| Two sites' release logs | They begin with all their earlier entries |
| New flat and OMOP studies | They publish, and those that we exported audit |
| The backup of step 1, restored on all three coordinators after the upgrade | The same eight studies, bit for bit |
| A site that is upgraded before the coordinators | It logs that it waits for them |
| The old program on a new result | `show` works, and `audit` says to upgrade |
| Deleting etcd's setting and files afterwards | No effect |

A site whose source is not one file is `stuck` until `site refresh`, and its log, `site check` and `status` all say so. No standby and no database was in this trial.

## Telling an old site (P52)

A site of 0.6.0 logged `answering` and `registered`, and then waited in silence. Its code cannot be changed, but it logs the words of any refusal.

| Option | Finding |
|---|---|
| Refuse its registration | Not built. A site that keeps running through the upgrade need not register again |
| Refuse one poll in many | Not built. It would log `recovered` after the next |
| **Note each poll, and then refuse it with 426** | Chosen. It logs one `trouble` that says to upgrade. Its withdrawal and rejoining still went through, in 3 s and 2 s |

A refused site pauses for 5 s, and a site is offline after 4 s of silence. So `status` would have shown it as offline for a fifth of the time, and it now counts as online through that pause.
The first test of this passed without the fix, because the simulated site kept a stream open and 0.6.0 has none. `site check` of 0.6.0 calls nobody, so it still cannot tell.

## The manual of 0.6.0

- All 37 of its TOML blocks and the four study files in `examples/` are accepted. The blocks of the README and the tutorials, and those four files, were also run. The others name columns or concepts that no synthetic table has.
- The commands and Python of the README, both tutorials, `analysts.md`, `series.md` and `synthetic-data.md` ran unchanged. The upgrade ran those of `deploying.md`, and of backups.
- No command, option, or name or parameter of `fedeffect.client` and `fedeffect.synth` has gone. Nor has a route, or a metric that the manual named. The one field that has left the API's description is `requests`, in a site's work.

Growing, moving and replacing coordinators, `curl`, systemd and the benchmarks' commands were not run by hand.

## What earlier releases stored

The homes and bundles of all six releases already had tests, and pass. No test restored an old backup. So each release's own code has now backed up its stored home, and a test restores that on a new machine and audits its estimates.
The code was that of `c0ead669`, `10f40f7d`, `03716f79`, `f63ab5af`, `ee3fcf1e` and `d8bc480b`. Only the records are kept, at 9 to 37 kB each, since the files are the home's.

That test found a fault in today's code. After a restore with a site down, an operator whose home held no mark could not open the network, though the error said that `status` would. `network confirm` now does.

| Version | 0.6.0 | 0.7.0 |
|---|--:|--:|
| Method, and the sites' protocol | 6 | 7 |
| The ledger's protocol, and a snapshot's layout | 5 | 6 |
| The rules for compiling an OMOP cohort | 1 | 2 |
| Formats of bundles, the ledger, a site's database and log, and cohorts | | Unchanged |

The flat homes of 0.5.0 and 0.6.0 are 12 MB each, nearly all of it sealed sums from fitting rounds. Fewer Fourier features left that at 13.6 MB. Three covariates in place of twelve, with one modifier, no subgroups and fewer features still, made it 0.9 MB.
That left room for a second home, of OMOP tables and a grace period.

`freeze_method.py` failed when it was first run, at a compiled branch of a form that it did not know. A frozen method now gets a `native` module with no kernels, which serves for any form.
A test freezes the live method in a copy, raises `METHOD` there, and audits and predicts from this release's bundles.

## Installing

Each way had a new virtual environment outside the checkout, with the newest dependencies. It ran the README's study with three replicas, and audited that and a bundle of each earlier method.

| From | Kernels | Digest |
|---|---|---|
| A wheel, built from the source archive | `avx512` | The same |
| `git+file://` | `avx512` | The same |
| The source, with `CC` naming no program | `numpy` | The same |

`.ci/lowest`, which uses the oldest release of each dependency, passed its 1,432 tests with no change. All of this was on Python 3.11 and x86-64.
