# One definition of "this study, with that changed"

**Problem.** A series had three lists of keys: those that merge, those that outdate a label, and those that are described. Each missed some, and the
form had none. One variant reported -0.079 for a truth of -0.161.

**Choice.** Merging follows the study's types (`study/changes.py`). A label lasts while its meaning does (`study/meanings.py`), in files and in the form.
The description is worked out from the two checked studies (`study/differences.py`). On 300 random pairs of a study and a change, the variant is the
study written out in full, and the description has just the values that differ.

Only this design was built. These were weighed and dropped:

| Option | Why not |
|---|---|
| Add `on_treatment` and `times` to the list | The next nested key would be missed too |
| Merge every table, with no regard to meaning | `sites` would have both `only` and `exclude`. An outcome of kidney failure would inherit the `include_only` of heart failure |
| Always replace a concept set whole | `concepts.x.death = true` silently becomes death alone |
| Find meanings in the checked study | A form is usually half written, and cannot be checked |

**What failed.** The first draft forgot that an outcome with no time drops `[follow_up]`. An existing test caught it.

**Cost.** A variant can no longer take a nested key away by leaving it out, so `""` now removes any key, as it did `cohort`. A variant's subgroups join the main
study's. A label that is still true is dropped when its definition is merely narrowed. Units are compared only where a label or the column's name gives them.
