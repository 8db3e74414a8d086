# Stopping any study's work

**The problem.** A site stops a task at its next checkpoint, and stopped DuckDB by an interrupt. While DuckDB plans a query it obeys neither that nor its memory limit. A tester's [two scripts](bugs/cancelled-studies-jam-a-site.md) held a site's threads for minutes, and took it to seven times `memory_mb`. To refuse the shapes that were found mends only those, and the next release of DuckDB may have others.

## Where the compiler runs

| Option | Verdict |
|---|---|
| On the node's threads, with smaller queries | Needed too, but it promises nothing |
| A fork of the node for each cohort | Not tried. The node has threads, and [a child that inherits a held lock hangs](site-node.md) |
| A new process for each cohort | A cohort of 800 patients took 0.84 s in a new process, and 0.34 to 0.40 s in a used one |
| The pool of `child_process.py` | Not tried. It needs semaphores and a third process, and if it cannot start the node does the work itself, which a compiler must never do |
| A fork server, begun with the node | Not tried. A thousand flat sites would each have one, and once it was killed a second way to start would be needed anyway |
| **A process that is kept, and killed when a checkpoint raises** | Chosen |

The node passes the task's checkpoints 20 times a second, with the process's memory counted as its own. The process asks at its own checkpoints whether it may go on, and reads the reply at the next one. So it pauses when its task does, and otherwise seldom waits.
The first plan had the node send, unasked. A process that is deaf would have filled the socket, and so blocked the node.

A local network forks each OMOP site's first process before the site has threads, so that it shares the code that is loaded. A deployed site starts its own with its first study, at about 0.5 s.

## What it costs

On three cores of a shared machine, with the two versions run in turn. The digests are the same.

| | Before | After |
|---|---|---|
| The README's study, from `fedeffect run`, in seconds | 12.3, 11.6, 11.4 | 13.1, 11.8, 11.1 |
| The first study at a running local site of 7,775 patients | 4.0, 3.9 | 4.0, 4.1 |
| Ten more, each with a new cohort: the median, and the range | 3.3; 3.1 to 3.7 | 3.4; 3.1 to 3.9 |
| That network's memory afterwards, as PSS in MiB | 386, 404 | 494, 501 |

A study of 14,197 patients is still published with the least `memory_mb`, 256. No site of millions of patients was measured.

## How many joins a query may have

Core-seconds to compile a study with one such outcome, at 2,000 patients. The cohort's version is the same along each row.

| Criteria | One query | Batches of 24 | **Of 12** | Of 6 |
|---|---|---|---|---|
| 10 | 0.8 | 0.8 | 0.8 | 0.8 |
| 24 | 0.8 | 0.9 | 0.9 | 0.8 |
| 180 | 13.3, and 628 MiB | 1.1 | 1.3, and 264 MiB | 1.4 |
| 720 | No answer in 100 s | | 3.2 | |
| 990 | Refused | | 4.9 | |

The size hardly matters. Twelve leaves a usual definition as one query, and is far from where planning gets slow.

## What is left

- A study that is not cancelled has no limit on its time, and one that is tried again by itself for lack of memory lets no other task begin. With `memory_mb = 512`, two studies of 90 million episodes each took turns so. The site and its processes peaked at 460 MiB, but another analyst's study was still in its rounds after 72 s.
- A paused process stops only at a checkpoint, so one that is planning goes on using a core.
- Whether a study passes the memory or the disk depends on the rows, as it always did for memory. A site that holds studies compiles nothing before it approves.
