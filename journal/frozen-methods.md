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

**At the next change of method,** copy method 5 in the same way, once it has been released.
