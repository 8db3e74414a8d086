# What was approved was not what was shown

**Found by** a tester, with three scripts of `open-guards`.

| Script | How it showed | Cause |
|---|---|---|
| `title_forges_held_study.py` | New lines in a title put a harmless question under the id of a study of HIV | The title was printed as it came, before the analyst |
| `series_shown_without_its_nulls.py` | A variant ran on 3,996 patients, where the printed file allowed 3,491 | The file was printed less its nulls, which the parser reads as removals |
| `series_crashes_site_held.py` | A null in an unchecked part crashed `site held`, and `site approve` then took a study that nobody had seen | The same printing, and every study was marked as shown before any was printed |

**The fix** is in `cli/held.py`. A series' file is no longer printed. Each study is printed from the checked question that an approval would cover: the first whole, and each other by its differences.
To print nulls as `""` would have passed the script, but a reader would still have had to work out what a dozen rules of merging make of the file.
A title is quoted, on one line, after the analyst. Each study is printed by itself, and marked only afterwards, and only if its budget's flag has not changed meanwhile.

Two more were found by reading. A second question under a member's id was hidden with the series, but could be approved. And a series that an earlier release had parsed could cover questions that this one would not print; its studies are now held singly.

**Tests:** `tests/site/access/test_what_is_shown.py`. One rebuilds every study of a series from the printed text.
