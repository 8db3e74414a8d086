# A live, printable console without script

Pages have no script, so the only way to change one is `<meta http-equiv="refresh">`, which closes folded
sections and wipes what is being typed.

- **A newer version.** Refreshing the result would swap its figures under a reader, and resend a page of about
  24,000 elements at 1,000 sites. So an open result holds a one-line frame that refreshes alone. The cost is that
  the pages may frame each other (`frame-ancestors 'self'`).
- **Search.** The list refreshes every 3 s while a study is pending, so the form is on a variant of the page that
  does not refresh. Titles are read from the ledger's records, 200 at a turn; a search of a large archive was not timed.
- **Paper.** `::details-content` opens folded sections in print. Browsers without it print them closed; only
  Chromium was tested. An interval wraps only before its bracket. A `<span>` for that, with bold names in the list of
  lenders, took the 1,000-site page to 27,024 elements, over its test's limit of 25,000; no-break spaces cost none.
- **Phones.** A forest plot's row becomes a block, so that its drawing has the whole width. The transfer matrix keeps
  its size and scrolls sideways, since shrunk to 390 px its names were about 5 px high.
- **Field names in warnings.** Warnings are under the digest, so they are reworded when shown, old results' too.
