# Catching up at the speed of the link

How does an empty coordinator copy a year's files?

## The problem

It may not vote until it has every file, and three coordinators survive no further fault meanwhile. A year at 1,000 sites is about 430 GB. Voting first is against the rules, so the copy itself must be fast.

It took all files from one donor, in turn with each page of records, and synced each batch while the link stood idle. Up to 16 downloads at once filled the link's queue, which delayed heartbeats.
A late heartbeat made it ask a second peer for the same files, and a silent donor made it begin again, and hash all that it had.

## The design

Records come first, and then the files. Three downloads run against each peer, and each takes more from one list as it finishes. A batch doubles while it takes under a second, and halves otherwise, so it suits summaries and packs alike.
Files that are synced are remembered until the install, so a new attempt or epoch skips them. After its own restart it hashes them once more, and fetches none again.
Its heartbeat says how far it has got, since a coordinator that is catching up cannot gossip.

## Measurements

`python -m benchmarks.speed.catch_up` has three real replicas, and relays with a round trip of 40 ms, 100 Mbit/s, and 512 KiB in flight on each connection. The kernel had no netem, so real TCP's sharing of a link is untested.
Times include the process's start, of about 2 s. Three such runs shared three cores.

| Files; whose link is narrow | Floor, s | Before, s | After, s | Bytes sent, over the files': before; after |
|---|--:|---|---|---|
| 120 of 4 MB; its own | 38.4 | Over 130, three times | 40.5, 40.7, 41.1 | ; 1.00 |
| The same; each peer's | 19.2 | 40.9, 41.2, 41.4 | 22.7, 23.3, **41.8** | 2.00; 1.03 |
| 4,000 of 40 kB; each peer's | 6.4 | 20.3, 20.9, 22.5 | 10.7, 10.8, 12.6 | 1.7; 1.01 to 1.06 |

Behind its own narrow link the old code ended one further run in 84 s, and in another had one file after 170 s. Single runs of the new: 44.1 s if it is killed half way, 44.1 s if a peer is, and 12.7 s from four peers, for a floor of 9.6.
A peer's slowest write meanwhile fell from 2.6 s to 0.8 s. With a peer killed too, the one that was left waited 2.9 s for its return, as it had no majority.

**The run of 41.8 s** took as long as one peer needs. The list of peers was of those that had installed the epoch as the attempt began, and one can be a moment behind. It now asks all whom it hears, and one that lacks a file just says so. Further runs then took 21.8, 21.8, 22.0 s.

**Each change's gain.** The lanes alone gave 44.2 s in the first row, with 1.10 times the bytes, and 66.2 s for 16 packs of 40 MB, with 1.26. A long download meets some late heartbeat for certain, and was then repeated from another peer.
The patience now grows with the download's age, which gave 40.5 s and 53.1 s, for floors of 38.4 and 51.2, with no byte sent twice.

## What is left

Records still come from one donor, a page at a time. That fills about a third of such a link (estimate), but they are 0.2% of the bytes. More pages at once could outlast a call's 2 s on a link of 10 Mbit/s.
Small files are within 1.7 times the floor, of which the start is half of the excess. The rest was not profiled.
