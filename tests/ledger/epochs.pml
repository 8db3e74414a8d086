/* The epoch protocol of fedeffect.ledger, for one key, with every interleaving of its steps.
 *
 * A message is modelled as its handler running at any later time, or never, which covers loss, delay,
 * repetition and partitions. A crash leaves the disk intact, old, blank, or wrongly restored from another
 * history; at most a minority of disks is damaged at a time. A timeline is the set of the epochs that began one
 * on the way to it, so one leads to another if it is a subset. The arbiter is a write-once cell for each epoch. Files are left to the simulator.
 *
 * Each flag that starts with NO_ takes a protection out, and must produce a counterexample.
 */
#ifndef N
#define N 3
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef CRASHES
#define CRASHES 1
#endif

#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))

typedef Disk { byte sealed; byte installed; byte value; byte timeline; bit restored }
Disk disk[N];
byte current[N];        /* the epoch that was last sealed in this run, or 0 */
byte trusted, damaged;  /* sets of replicas */
byte crashes, proposed, acknowledged;

typedef Epoch {
    byte number;
    byte members;       /* those whose present run has the ticket that the epoch lists */
    byte witnesses;     /* those whose seal the proposer has heard of, and of those, */
    byte trusted;       /*   the ones that were trusted, */
    byte restored;      /*   the ones that came from a backup, */
    byte sources;       /*   the ones that hold its first records, */
    byte confirmed;     /*   and the ones that answered the second round */
    byte installed[N];  /* what each witness said */
    byte line[N];
    byte timeline;
    byte begun;         /* someone has installed it, which fixes `base` */
    byte base;
    byte decided;       /* the arbiter's cell */
    byte receipts;      /* those that have reported storing it; a crash takes no report back */
    byte blind          /* those that have told a reader that they lack the acknowledged value */
}
Epoch epoch[EPOCHS + 1];
hidden byte i, j, pool, own, backed, last, votes, best;

#define E epoch[e]
#define SEALED(r) (current[r] == e)
#define INSTALLED(r) (SEALED(r) && disk[r].installed == E.number)

#define LEADS(a, b) ((E.line[a] & E.line[b]) == E.line[a])
#define ENOUGH (E.sources != 0)
#ifdef NO_TRUST
#define PRESENT (SIZE(E.witnesses) >= MAJORITY)
#else
#define PRESENT (E.witnesses == ALL)
#endif
#ifdef NO_SECOND_ROUND
#define AGREED ENOUGH
#else
#define AGREED (E.confirmed && E.confirmed == E.witnesses)
#endif
#ifdef NO_FENCE
#define ACCEPTS(r) (HAS(E.members, r) && disk[r].installed == E.number)
#else
#define ACCEPTS(r) INSTALLED(r)
#endif
#ifdef NO_LATEST
#define SOURCES E.witnesses
#else
#define SOURCES E.sources
#endif
#ifdef NO_LIMIT
#define MAY_DAMAGE true
#else
#define MAY_DAMAGE (SIZE(damaged | BIT(r)) <= N - MAJORITY)
#endif
#define GIVES(s) (!HAS(SOURCES, s) || SEALED(s % N))
#define MAY_SEAL (HAS(E.members, r) && disk[r].sealed < E.number)

inline seal() { disk[r].sealed = E.number; current[r] = e }

/* Of the stores in `pool`, those on the last timeline that a majority is on or leads to. */
inline agreed_timeline() {
    backed = 0;
    for (i : 0 .. N - 1) {
        votes = 0;
        for (j : 0 .. N - 1) { votes = votes + (HAS(pool, j) && LEADS(j, i)) }
        backed = backed | (HAS(pool, i) && votes >= MAJORITY -> BIT(i) : 0)
    }
    last = backed;
    for (i : 0 .. N - 1) {
        for (j : 0 .. N - 1) { last = (HAS(backed, j) && LEADS(i, j) && !LEADS(j, i) -> last & ~BIT(i) : last) }
    }
#ifndef NO_TIMELINE
    pool = last
#endif
}

/* `sources_among` and `agree` in epoch.py. */
inline choose() {
    pool = 0;
    for (i : 0 .. N - 1) { pool = pool | (E.installed[i] -> BIT(i) : 0) }
#ifdef NO_MARK
    own = pool;
#else
    own = pool & ~E.restored;
#endif
    if
    :: SIZE(E.trusted) >= MAJORITY -> pool = E.trusted
    :: SIZE(E.trusted) < MAJORITY && PRESENT ->
        if
        :: SIZE(own) >= MAJORITY -> pool = own; agreed_timeline()
        :: else ->
            agreed_timeline();
            for (i : 0 .. N - 1) {
                for (j : 0 .. N - 1) { pool = (HAS(own, j) && !LEADS(j, i) -> pool & ~BIT(i) : pool) }
            }
        fi
    :: else -> pool = 0
    fi;
    best = N; E.sources = 0; E.timeline = 0;
    for (i : 0 .. N - 1) { best = (HAS(pool, i) && (best == N || E.installed[i] > E.installed[best % N]) -> i : best) }
    if
    :: best < N ->
        for (i : 0 .. N - 1) {
            E.sources = E.sources |
                (HAS(pool, i) && E.installed[i] == E.installed[best] && E.line[i] == E.line[best] -> BIT(i) : 0)
        }
        E.timeline = E.line[best] | (SIZE(E.trusted) < MAJORITY -> BIT(e) : 0)
    :: else
    fi
}

inline witness() {
    E.witnesses = E.witnesses | BIT(r);
    E.trusted = E.trusted | (trusted & BIT(r));
    E.restored = E.restored | (disk[r].restored << r);
    E.installed[r] = disk[r].installed; E.line[r] = disk[r].timeline;
    choose()
}

/* The union of the sources' sealed stores. What is cleared at the end is never read again. */
inline merge() {
    for (i : 0 .. N - 1) {
        if
        :: HAS(SOURCES, i) && disk[i].value -> assert(!E.base || E.base == disk[i].value); E.base = disk[i].value
        :: else
        fi
    }
    for (i : 0 .. N - 1) { E.installed[i] = 0; E.line[i] = 0 }
    E.begun = 1; E.witnesses = 0; E.trusted = 0; E.restored = 0; E.sources = 0; E.confirmed = 0
}

inline install() {
    disk[r].installed = E.number; disk[r].value = E.base; disk[r].timeline = E.timeline; disk[r].restored = 0;
    trusted = trusted | BIT(r); damaged = damaged & ~BIT(r)
}

inline put() {
    assert(!disk[r].value || disk[r].value == E.decided);
    disk[r].value = E.decided;
    E.receipts = (acknowledged == E.decided -> 0 : E.receipts | BIT(r));
    if
    :: SIZE(E.receipts) >= MAJORITY -> assert(!acknowledged); acknowledged = E.decided; E.receipts = 0
    :: else
    fi
}

inline crash() {
    crashes++; current[r] = 0; trusted = trusted & ~BIT(r);
#ifndef NO_TICKET
    for (i : 1 .. EPOCHS) { epoch[i].members = epoch[i].members & ~BIT(r) }
#endif
    skip
}

/* Any store that was ever possible in epoch e, with the weakest seal. Epoch 0 gives a blank disk. */
inline roll_back(held) {
    crash(); damaged = damaged | BIT(r);
    disk[r].sealed = E.number; disk[r].installed = E.number; disk[r].value = held;
    disk[r].timeline = E.timeline; disk[r].restored = 0
}

/* A store that is later than any of ours, and holds a value that this history never had. */
inline misplace(history, marked) {
    crash(); damaged = damaged | BIT(r);
    disk[r].sealed = 0; disk[r].installed = 99; disk[r].value = 99;
    disk[r].timeline = history; disk[r].restored = marked
}

/* Everything that can happen to replica r concerning epoch e. Each epoch's clients propose their own value. */
proctype Replica(byte r; byte e) {
end: do
    :: d_step { MAY_SEAL -> seal() }
    :: d_step { MAY_SEAL && !E.confirmed && !E.begun -> seal(); witness() }
    :: d_step { SEALED(r) && ENOUGH && HAS(E.witnesses & ~E.confirmed, r) -> E.confirmed = E.confirmed | BIT(r) }
    :: d_step { SEALED(r) && AGREED && GIVES(0) && GIVES(1) && GIVES(2) && GIVES(3) && GIVES(4) -> merge(); install() }
    :: d_step { e && SEALED(r) && E.begun && !INSTALLED(r) -> install() }
    :: d_step { e && INSTALLED(r) && !E.decided -> E.decided = (E.base -> E.base : e) }
    :: d_step { E.decided && ACCEPTS(r) -> put() }
    :: d_step { e && acknowledged && INSTALLED(r) && disk[r].value != acknowledged ->
                E.blind = E.blind | BIT(r); assert(SIZE(E.blind) < MAJORITY) }
    :: d_step { crashes < CRASHES && !e -> crash() }
    :: d_step { crashes < CRASHES && E.begun && MAY_DAMAGE -> roll_back(E.base) }
    :: d_step { crashes < CRASHES && E.decided && MAY_DAMAGE -> roll_back(E.decided) }
#ifdef RESTORES
    /* The timeline that ours left; one that left it too, or another network's; a backup that names none. */
    :: d_step { crashes < CRASHES && !e && MAY_DAMAGE -> misplace(0, 0) }
    :: d_step { crashes < CRASHES && !e && MAY_DAMAGE -> misplace(BIT(7), 0) }
    :: d_step { crashes < CRASHES && !e && MAY_DAMAGE -> misplace(BIT(1), 1) }
#endif
    od
}

init {
    byte r, e;
    atomic {  /* every replica is serving in epoch 1 */
        epoch[0].begun = 1; epoch[1].begun = 1; epoch[1].number = 1; epoch[1].members = ALL; epoch[1].timeline = BIT(1);
        proposed = 1; trusted = ALL;
        for (r : 0 .. N - 1) {
            disk[r].sealed = 1; disk[r].installed = 1; disk[r].timeline = BIT(1); current[r] = 1;
            for (e : 0 .. EPOCHS) { run Replica(r, e) }
        }
        r = 0; e = 0
    }
    /* An epoch may be proposed at any time, with any number: safety does not rest on how that is chosen. */
end: do
    :: atomic { proposed < EPOCHS ->
                proposed++; select (e : 2 .. EPOCHS); epoch[proposed].number = e; epoch[proposed].members = ALL; e = 0 }
    od
}
