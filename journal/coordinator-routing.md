# How answers find the coordinator that drives their study

## The problem

We wanted three things: that every replica serve sites and drive a share of the studies, that no record be per site and
round, and that different bytes under one key be refused. Those pull against each other. A site's answer lands on
whichever coordinator it can reach, the study may be driven by another, and with no record of the answer, nothing
in the ledger can say which bytes came first.

## Options

| Option | Why not |
|---|---|
| A record for each answer | The prototype projected 41.6 million records a year at 1,000 sites. Not built |
| Sites poll every coordinator, and upload to the driver | A site that reaches only one coordinator misses two thirds of the studies, and must merge three lists that disagree. Not built |
| Any coordinator forwards the answer to the driver | The driver's memory is the only witness: when it dies, other bytes are accepted. It needs a relay when two coordinators cannot talk. Not built |
| Leases on studies | They need clocks or a record for each renewal, and a paused holder still has to be fenced |
| **Every coordinator holds every answer, and any may close any round** | Chosen |

A study is a chain of write-once *stages*, each its whole state. Closing a round, publishing, cancelling and closing
are all attempts on the next key, so there is one race and the ledger settles it. Driving needs no permission: a
hash of the study orders the live coordinators, and each acts a second after the one before should have. The same rule
passes over a driver that is dead, paused, out of disk or stuck.

An answer is claimed on a majority, with its file, before the site is told `accepted`. It then spreads by gossip,
which is passed on, so a chain of working links is enough. Work lists are whole lists and not events, so whatever
is lost is simply asked for again.

**What this does not give.** Claims are in memory, and settled answers in an unsynced file. After a power cut on a
majority, a site could replace its answer to a round that is still open. The roll that closes the round still
names exactly one, which is all that the promises need.

## No clocks

`wait_s` runs from submission, but coordinators' clocks may be hours apart. Each stage carries the age that its
writer had timed, and each coordinator adds what it has timed since. That can only fall short, so a restart
lengthens a wait and never cuts it. Sightings of sites travel as ages too. The calendar is used once, to end the
seven days for late sites, and only after an hour of watching the study. The simulated coordinators' calendars
differ by up to 230 days.

## What we got wrong

- **Quick fail-over took the network down.** A client that heard nothing for 1.3 s tried the next coordinator too.
  Each try is a handshake, 3.5 ms of a coordinator's CPU. With 1,000 sites on a busy machine the coordinators fell
  behind, so every site tried all three, gave up on connections after 10 s, and tried again: the coordinators
  spent their time on callers who had left. Of 680 sites, 3 registered in two minutes; in another run a study never
  finished. Now a coordinator tells sites how long to wait (0.55 s up to 110 sites, 3.5 s from 700), the wait for a
  connection doubles when it runs out, and a late ping keeps its connection. 1,000 sites then came online in 6.6 s,
  and idle cost fell from 2.26 cores to 0.29. The price is that a paused coordinator holds up its share of a large
  network's sites for 7 s.
- **The cure had its own bug.** A late ping lengthened the next timeout, on all coordinators, so a second pause
  took 5.6 s to notice. The independent check found it. Patience is now per coordinator, and any quick answer resets it: 1.2 s each time.
- **"An idle poll needs no majority."** It doesn't for safety. But a coordinator with a full disk fell behind, still
  looked healthy, and told its sites for ever that there was no work. The simulator caught it. Idle polls now share
  a view that is at most half a second old.
- **(study, round) is not a key.** After a restore from backup, round 3 can be planned again with another request,
  while sites and coordinators still remember answers to the first. Found by reading; the request's hash is now in the key.
- **"Best effort" excuses losing an answer, not changing one.** The unsynced file of answers skipped lines that did not
  parse, but one flipped bit turns `hospital_01` into `hospital_03` and still parses. Each line now has its hash.
- **A paused coordinator replays the past.** A registration that sat in its socket could undo a later withdrawal.
  A call that changes something is now dropped if its caller has hung up by the time the coordinator has caught up.
