# A screen in the console's form

A screen could be read in the console, but written only as TOML. Its `arms` under Other keys clashed with the form's two drugs, which could not be unticked,
and its count showed only the first pair.

## Where the arms go

| Option | Verdict |
|---|---|
| A switch in each present form, between two arms and several | Not built. Required fields would depend on the switch, and a flat screen's `arms` is a list or a table under one key, so two controls would share a name |
| A design of the form for each kind of screen | Chosen. Each differs from its parent by one or two fields, and those are kinds that the form had: ticked names, lines of text, and a table of named conditions |

A column's values are text or whole numbers, and a box of lines cannot show which. A line is a number only if it is a plain whole one, so `007` and `1.0` stay text, and `'7'` asks for text.

## Starting from a screen

Rebuilding the file from its studies was not tried: a pair's cohort and labels are made from the arms, and each study lacks the other pairs' concept sets.
The coordinators already kept the file, for hospitals to approve, so readers now have a call for it.

**We assumed that this file was as submitted, and it was not.** Records are encoded with sorted keys, so the conditions under `[arms]` came back in alphabetical order.
That order decides each pair's target. The browser test showed it, since its arms are young, middle and old. The manual's example is high, low and none, which sorts to itself.
A hospital reads the same file to approve a screen at once, so by that code it would have found other questions in it than those asked, and held the turned pairs one by one.
The file is now stored in its own order. The key by which a draft is queued once has that order too.

## The tests' race with a page's reload

A pending study's page reloads itself every two seconds, and that can abort a navigation which a test has just begun. The tests had retried on three of Chromium's messages.
They now leave such a page only once it has stopped reloading, or go on in another tab.
