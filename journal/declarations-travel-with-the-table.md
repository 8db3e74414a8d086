# Declarations travel with the table

## The problem

Release 0.7.0 merged the hospitals' declarations into a study's record at submission. A site's table is fixed only by its first answer, which may come days later.
Three outside scripts pooled shekels with dollars, for mean costs of 55 where the truth was 33: a table that changed while a study waited, a study that was pending at an upgrade, and a registration that an older coordinator had cut down.

## Options

None of the first three was built, so they have no numbers.

| Option | Why not |
|---|---|
| The site refuses a request that does not match its declarations | It cannot tell. A request says only that its unit is the usual one, and the site would be left out where a new plan would have it |
| Merge again whenever a plan begins | The first script's hospital comes back after Profile has closed |
| Fix each site's declarations at its first answer | A hospital that corrects a false unit while a study waits would still be pooled, with no guess listed. Each study would also have to read old registrations |
| **Work them out whenever they are needed, and mark each plan** | Chosen |

## The design

A study's record has only the network's entries. `scheduling/readings.py` adds the declarations of the table that each site is pinned to, or else of its latest.
When Profile closes, the round is asked again if that changes its request, as it already was for a new table. Each participant then gets a mark: a hash of the `row`, blanks and notes that the plan gives that site.
When Score closes, and once more after the register is known to be current, an answer whose mark is out of date is a misfit. So the existing path makes a new plan, and no new state was needed. Each version stores its own guesses.

What we had to get right:

- **A tie is no longer only an error at submission.** Hospitals declare one by one after an upgrade, so one in dollars and one in shekels is a likely moment. A tie now matters only when Profile closes, and waits for the silent sites.
- **A site that withdraws keeps its vote.** Otherwise a withdrawal could make a tie, or change every other site's unit.
- **A request has no note on a site that was withdrawn when it was made.** Such a site gets the mark of an unnamed site, so it is a misfit if it returns in other units.
- **0.7.0's records cannot be unmerged.** Its pending studies take the latest edition of the dictionary instead.

## What it costs

A hospital that changes a declaration for a column of a running study causes one more plan. We did not measure the added work at 1,000 sites: it is a cached pass over the declarations, five times a study.

Seeded runs change two sites' units at random times, with outages. In all of 60, the last version had every site and the last declarations.
