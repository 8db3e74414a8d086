# A doubt about a table matters only if it could change the answer

**Problem.** Testers found both faults at once: records that were dropped in silence, and sound hospitals that 0.5.0 read and that were now left out.
Each check judged by a look, such as a file's name, a time of day or a count. Each now tries what the doubt would do.

## Files that are not read

| Option | Result |
|---|---|
| By name, as before | Misses subfolders, dated archives and JSON (W73). Stops a site for an analyst's extract |
| Ask about any file with a table's columns | Not built. It would stop every site that keeps a backup |
| Read such a file as a part | Not built. A raw export's rejected records would come back |
| By its records (chosen) | In nine kinds of place, all 27 true parts are asked about, and all 27 copies and extracts give the same cohort |

A record is its person, concept and day, give or take one. A folder with its own people or periods is another database.
Only a file's first 65,536 rows are read, unless it lies beside its table under that name. A part of which three quarters repeats the table passes for a backup.
The check costs two scans of each table that has such a file, once for each version of the files.
