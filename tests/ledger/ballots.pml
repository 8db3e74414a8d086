/* The Paxos ballots of fedeffect.ledger.paxos, for one key in one epoch, with every interleaving of their steps.
 * It shows that they act as the write-once cell that epochs.pml assumes.
 *
 * A message is modelled as its handler running at any later time, any number of times, or never. A proposer
 * hears only the first reply of each acceptor, and goes on with the first majority. Each ballot has its own
 * proposer and value, so a retry is another ballot, and ballots may start in any order.
 *
 * Beyond textbook Paxos, an acceptor forgets its vote once it has stored the record, and answers with that
 * record from then on. It keeps no vote through a restart, and so never answers in this epoch again.
 *
 * Each flag that starts with NO_ takes a protection out, and must produce a counterexample.
 */
#ifndef N
#define N 3
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif

#ifdef NO_MAJORITY
#define QUORUM (N / 2)
#else
#define QUORUM (N / 2 + 1)
#endif
#ifdef NO_TOKEN
#define RANK(b) (((b) + 1) / 2)    /* two proposers share each number */
#else
#define RANK(b) (b)
#endif
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))

#define PREPARING 0
#define ACCEPTING 1
#define ENDED 2

typedef Acceptor { byte promised; byte accepted; byte value; bit stored; bit gone }
typedef Ballot {
    byte phase;
    byte heard;     /* the acceptors that have replied in this phase */
    byte latest;    /* the highest ballot that any of them had accepted */
    byte value;
    bit sent        /* its accept message is on its way, for good */
}
Acceptor acceptor[N];
Ballot ballot[BALLOTS + 1];
byte chosen;        /* what some proposer has returned. Only that is ever stored */

#define A acceptor[r]
#define B ballot[b]

inline forget() { A.promised = 0; A.accepted = 0; A.value = 0 }

/* A refusal, or a stored record, ends the ballot. That record is `chosen`, so returning it needs no check. */
inline end() { B.phase = ENDED; B.heard = 0; B.latest = 0; B.value = (B.sent -> B.value : 0) }

#ifdef NO_STORED_ANSWER
#define VOTES true
#else
#define VOTES (!A.stored)
#endif
#ifdef NO_PROMISE
#define MAY_ACCEPT true
#else
#define MAY_ACCEPT (RANK(b) >= A.promised)
#endif
#if defined(NO_ADOPTION)
#define IS_BETTER false
#elif defined(NO_LATEST)
#define IS_BETTER (A.accepted && !B.latest)
#else
#define IS_BETTER (A.accepted > B.latest)
#endif
#ifdef NO_PROMISE_CHECK
#define PROMISED true
#else
#define PROMISED (VOTES && A.promised == RANK(b))
#endif
#ifdef NO_ACCEPT_CHECK
#define ACCEPTED true
#else
#define ACCEPTED (VOTES && A.accepted == RANK(b))
#endif

inline prepare() {
    if
    :: VOTES && RANK(b) >= A.promised -> A.promised = RANK(b)
    :: else
    fi
}

inline accept() {
    if
    :: VOTES && MAY_ACCEPT ->
#ifndef NO_RAISE
        A.promised = RANK(b);
#endif
        A.accepted = RANK(b); A.value = B.value
    :: else
    fi
}

proctype Link(byte r; byte b) {
end_any_time:
    do
    :: d_step { !A.gone -> prepare() }
    :: d_step { !A.gone && B.sent -> accept() }
    :: d_step {
        !A.gone && B.phase == PREPARING && !HAS(B.heard, r) ->
        prepare();
        if
        :: PROMISED ->
            B.heard = B.heard | BIT(r);
            if
            :: IS_BETTER -> B.latest = A.accepted; B.value = A.value
            :: else
            fi;
            if
            :: SIZE(B.heard) == QUORUM ->
                B.value = (B.value -> B.value : b); B.phase = ACCEPTING; B.sent = 1; B.heard = 0; B.latest = 0
            :: else
            fi
        :: else -> end()
        fi
    }
    :: d_step {
        !A.gone && B.phase == ACCEPTING && !HAS(B.heard, r) ->
        accept();
        if
        :: ACCEPTED ->
            B.heard = B.heard | BIT(r);
            if
            :: SIZE(B.heard) == QUORUM -> assert(chosen == 0 || chosen == B.value); chosen = B.value; end()
            :: else
            fi
        :: else -> end()
        fi
    }
    od
}

proctype Machine(byte r) {
end_any_time:
    do
    :: d_step { chosen && !A.gone -> A.stored = 1; forget() }
#ifdef NO_TICKET
    :: d_step { !A.stored -> forget() }
#else
    :: d_step { A.gone = 1; A.stored = 0; forget() }
#endif
    od
}

init {
    byte r, b;
    atomic {
        for (r : 0 .. N - 1) {
            run Machine(r);
            for (b : 1 .. BALLOTS) { run Link(r, b) }
        }
    }
}
