# Old methods live in a frozen package

**The problem.** A stored estimate must recompute bit for bit. Until 0.4.0 the live code computed every method, through 40
`MethodChange`s that were tested 87 times in 32 files. Sharing the code had broken old results twice
(`bugs/old-study-beyond-a-new-limit.md`, `bugs/old-bundles-predict-other-bits.md`), and every change to a request's types, the
grammar or a numerical primitive risked a third time.

**The design.** `fedeffect.frozen` is 0.4.0's code for methods 1 to 4, with their branches. It has two doors, `audit` and `predict`,
which take and give bytes. `combining/dispatch.py` alone imports it, by the stored `method`. A test pins its hash.

Three things stay live, so that they can be mended: the zip archive and its hashes; the `Estimate` type, which shows and reports old
estimates; and the reading of a file of profiles. The frozen package tells that reader which columns are codes, and gets an Arrow stream.

| Option | Lines | Why not |
|---|--:|---|
| Keep the branches | 0 more | It is the problem |
| One package a method | About four times as many, by estimate | The branches are already tested, and will never change again |
| Every file that `audit` and `predict` import, with the table readers | 18,457 | Parsers need fixes, and a change in how text is read changes no stored figure |
| Those files without the readers | 16,335 | Much of it fits models or adds noise |
| **The definitions that the two doors can reach** | **13,680** | |

**Trimming** was by reachability, since what the fixtures happen to run is less than what a stored bundle may need. From the two doors we
followed names through the imports. A method stayed if any reachable code names such an attribute, which errs towards keeping it.
The compiled kernels' branches went first, and the checks of summaries other than Score.

**How we know that it is right.**

- We ran the tests of 0.3.0 and 0.4.0 with a hook that wrote a bundle of every estimate, and audited the 737 under 120 kB. All but six
  pass, before and after trimming. Those six come from tests that patch a constant.
- With its branches deleted, the live combiner gave the bytes and predictions of all eleven stored bundles of method 4. That took out
  563 lines net.

**Stored bundles.** A greedy choice among those bundles, by new lines a byte, gave 24. Six more were made for what no test reached:
204 sites, the probe (with an edited summary), a choice of sites, and profiles from formulas. They add 0.7 MB, of which the 204 sites
take 0.3. The statements that stored bundles run in the combiner's functions rose from 2,416 to 2,936 of 3,047. Much of the rest sets
a site aside, and no bundle holds such a site's summary. Predictions are pinned where release 0.4.0 gives the same bits on two BLAS kernels.

**A slip.** For twenty minutes the package loaded the live compiled kernels, through `importlib`, which the import contracts cannot see.
The bits were the same, so no test noticed. One now lists the modules that importing the package loads.



## Method 5

It is in `frozen/method5/`, with the same two doors, and shares nothing with the older package, whose hash is unchanged. The trimming is now a script,
`tests/fixtures/freeze_method.py`, so the next method needs only its doors. The script first ran after `METHOD` had been raised, and so froze a 6. Every stored bundle failed at once.

We ran the tests of 0.5.0 with a hook that wrote a bundle of every estimate, and audited up to twelve from each test, 2,130 in all with the 16 already stored. Seven failed. They come from tests that patch
a constant, and release 0.5.0 fails them too.

A greedy choice by new branches gave 45 more stored bundles, of 1.3 MB, and one of 204 sites was made with the release. Without that last, audits of the stored bundles take 673 of the 730 branches
in the combiner's modules that they enter, where they took 494 of 698. **So not every branch is reached.** Most of the other 57 raise an error, serve only `predict` or a report, or guard against a part that stayed closed.
Predictions are pinned as 0.5.0 gives them, except for five bundles for which the fixture's profiles or sites are refused.

## Method 6, and a package of their own

The old methods now live in `fedeffect_frozen`, beside `fedeffect` in the same wheel, so that a search of the live code no longer finds three copies of everything.

| Way to keep a shared file once | Why not |
|---|---|
| Method 6 imports method 5's module | A file with the same text can still import a neighbour that changed, and would then compute with the old one |
| Links, or copies made when the wheel is built | Wheels hold no links, and an editable install has no build step |
| An import hook that reads a table of hashes | It is home-made machinery under code that must never change |
| **Each method's `__path__` ends with the one before, with relative imports and namespace folders** | Chosen. One file is loaded once for each method, against that method's neighbours |

Files count as the same if their syntax trees are, without docstrings. Method 5 needs 152 modules and keeps 136. Method 6 keeps 76, or 548 kB.

We ran the tests of 0.6.0 with a hook that wrote up to three bundles a test, and audited the 2,017 under 150 kB with the frozen code. Two failed, and release 0.6.0 fails those too.
A greedy choice by new branches a byte gave 40 more stored bundles, of 0.8 MB. The stored ones now take 8,591 of the 8,670 steps between lines that all 2,017 take, where they took 6,829.
Predictions are pinned as 0.6.0 gives them, except for five bundles whose studies refuse the fixture's profiles.
