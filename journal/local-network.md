# Starting a whole network on one machine

`demo`, `run` and `up` start the nodes that are deployed, with real TLS and real disks. They must start quickly at
36 sites (the stroke trial) and at all at 1,000, and tests kill and restart their nodes on purpose.

## Fork, or a fresh interpreter for each node?

Both were built. 36 sites and one coordinator, pinned to two cores of a busy machine, until every site is online:

| Launcher | Wall time | CPU time | Memory (PSS) |
|---|---|---|---|
| Each node from its `argv` ([`paths/exec_launcher.py`](paths/exec_launcher.py)), tables already read | 12.5 s | 24.4 s | 2,191 MiB |
| Forked from a parent that has imported the nodes, with enrolment and reading the tables too | 7.7 s | 13.6 s | 1,240 MiB |

Forking won although it did more work. Its price is a rule: no thread may be running in the parent, so the progress
bars draw only when told to, and the client opens after the last fork. A forked node calls the same `serve(home)` as
its `argv`, and the tests restart nodes by `argv`, so the two cannot drift apart. `multiprocessing`'s fork server was
the alternative; it adds two helper processes that outlive the command, and was not built.

Two costs hid behind the imports that we had warmed:

- Arrow's first array imports pandas, wherever that is installed. Each site did so after the fork, and the import
  profile showed 2.5 s in each under load. A site now [does without it](reading-tables.md).
- OpenBLAS starts a thread for each core in each process, when NumPy is imported. The command now sets it to one,
  since nodes bring their own threads.

## Starting them all at once does not work

We assumed that 1,000 sites would merely be slow. On two cores, with tables of about 400 rows, they were stuck: the
sites starved the coordinators, calls timed out, and every retry cost another TLS handshake.

| Start | Sites started | Sites registered |
|---|---|---|
| All at once, after 108 s | 673 | 3 |
| Eight to a core at a time, each as another comes online, and at lower priority; after 51 s | 260 | 257 |

The second run then slowed at about 330 sites, for another reason. Idle, those sites used 1.25 cores and their
coordinators 0.6, for polls and pings. **So two cores hold about 300 sites, and 1,000 need six or more.** Enrolling
1,000 sites took 24 s, half of it in `fsync`, and 6 s on four threads (with less other load, too).

## No orphans

A signal handler cannot run after `kill -9`. So each node blocks a thread on a pipe whose writing end only the parent
holds, and stops when it closes. The nodes also inherit the home's lock, so a second `up` cannot start until the
last of them has gone.

## Ports

Asking the kernel for a free port and closing it leaves a race with every other network that is starting, and the
race returns whenever a node is down. Such ports also come from the range of outgoing connections. We choose below
that range, and hold the *UDP* port of the same number as a claim: no node needs it, every other local network sees
it, and the kernel frees it however we end. Lock files would have needed a shared folder and cleaning up.

## A site whose table has gone

On a restart, the folder may lack a table that it had. Withdrawing that site would let studies finish, but a renamed
file would then put a hospital in pending studies as `declined`, for good. It stays a member, studies say that they
wait for it, and `up` prints the command that removes it.
