# A console with no script, behind a certificate

## How does a browser get in?

Nothing is reachable without credentials, and a credential is a client certificate.

| Option | Verdict |
|---|---|
| Import the certificate and our root into the browser | Works, but differs by browser and system, copies the key, and asks users to trust a private root |
| Passwords or tokens at the coordinators | A second way in, to be replicated and revoked, on a port that would then accept strangers |
| A loopback gateway that holds the certificate (`fedeffect console`) | Chosen: one command, and the coordinators keep one door |

Loopback is not private: other users of the machine can reach it, and so can any page in the browser. The gateway's
address therefore starts with a secret. The first plan was the usual one, to swap the secret for a cookie. But a
browser sends a cookie to every port of a host, so any other local server that the analyst opened would get it. With
the secret in the path, links must be relative, which is why the pages sit side by side (`study?id=`, not
`studies/ID`). The browser is launched on a private file that forwards to the address, since anyone can read a command
line. The gateway forwards GET requests for four pages, and nothing else.

## No script

The policy is `default-src 'none'`, with one style sheet allowed by its hash. Titles, site names and reasons are other
people's text; with no script allowed, a slip in escaping cannot run anything. The same HTML is the console's page, the
report and the notebook's view. Pending pages refresh by a `meta` tag. What we give up is sorting and filtering, so the
order has to be right: missing sites, discordant sites, then the largest.

A forest plot is a table with a small SVG in each row, and not one large drawing. The browser then gives search, a
sticky axis, text selection and page breaks. Matplotlib's plots share the axis, the ordering and the bands with it.

## 1,000 sites

The transfer matrix then has a million cells, more than the plot has pixels. Sites are sorted by family and size and
merged into about 40 bands. A cell is what a site in one band takes from all of another, so rows still sum to one.
An axis that held every interval would be set by the smallest site, so above 12 sites it holds the middle ones, and
an arrowhead marks the rest. Missing sites first had a row each, until a screenshot of a 1,000-site study showed thirty
red rows and no plot. Those with one status and reason now share a row.

## Hiding hospitals' names

Names are in tables, but also in warnings, reasons, titles and conditions. Replacing every occurrence is wrong too:
hospitals are called `7`, `IT` or `NEW`, and "1 of 5 sites" must not become "Site 4 of Site 2 sites". So the estimate's
sentences quote each name, and those are replaced exactly. The analyst's own text is matched loosely (`St. Mary's` for
`st_marys`). We first missed a third form: a covariate's level, which is in lower case, as in "country = uk". Every
field is searched unless it is listed as a code, so a field added later is hidden by default. Sites are numbered by size,
as alphabetical numbers would give the names away. Sizes and dates can still identify a hospital, and the guide says so.
