# ruff: noqa
"""The two schedulers alone, in fixed steps: about ten times quicker than benchmarks.speed.omop.virtual."""

import sys, math, random, heapq, os, pickle, logging, itertools
from types import SimpleNamespace as NS
from concurrent.futures import ProcessPoolExecutor
import numpy as np
from msgspec.structs import replace
from benchmarks.speed.omop import virtual as v
from benchmarks.speed.record import Outcome
from benchmarks.speed.report import forced_s
from benchmarks.speed.trouble import Schedule
from fedeffect.coordinator.cluster.presence import Presence, _IDLE
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.scheduler import Scheduler
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.records import *
from fedeffect.site.tasks import scheduler as ss
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.study.model import Coverage
from fedeffect.wire import api, site_api

DT = 0.1
X = os.environ.get("X", "").split(",")


class Site:
    def __init__(s, name, slow):
        s.name, s.slow, s.sch, s.hand, s.prep, s.left, s.sparse, s.own, s.late = (
            name,
            slow,
            ss.Scheduler(),
            [],
            {},
            {},
            {},
            set(),
            {},
        )
        s.pace, s.dirty, s.beat = 1, False, 0
        s.scored = {}


def run(arg):
    seed, flat, comp = arg
    logging.disable()
    if flat:
        f = f"flat{seed}.pk"
        if not os.path.exists(f):
            pickle.dump(v.flat_hour(seed), open(f, "wb"))
        hour = pickle.load(open(f, "rb"))
        hour = v.Hour(hour.people, hour.arrivals, v.FLAT_STEPS, v.flat_cost_s, *FLAT)
    else:
        hour = v.omop_hour(comp, seed)
    people = hour.people
    sched = Schedule(people, 3, 2, seed)
    d = random.Random(seed)
    mach = {n: d.uniform(1, 1.8) for n in people}
    mach[max(people, key=people.get)] = 1.8
    sites = {n: Site(n, mach[n]) for n in people}
    roster = NS(
        sites=people, unprofiled=set(), withdrawn=frozenset(), rejecting=lambda i: frozenset(), unconfirmed=()
    )
    studies = NS(roster=roster, active={}, late={}, is_current=lambda a: True)
    pres = Presence(lambda: 40, 0)

    def tell(a):
        for n in a.silent:
            sites[n].dirty = True

    co = Scheduler(
        studies,
        pres,
        Settings(),
        0,
        answers_to=None,
        may_now_seal=lambda a: (),
        tell_sites=tell,
        **({"voters": lambda: 3} if "voters" in Scheduler.__init__.__code__.co_varnames else {}),
    )
    ev = []
    cnt = itertools.count()
    now = 0
    busy = set()
    done = {}
    marks = {}
    at = {}

    def later(t, f, *a):
        heapq.heappush(ev, (t, next(cnt), f, a))

    def pace(s, p):
        s.pace = p
        s.dirty = True

    for n, s in sites.items():
        for p in sched.spells[n]:
            later(p.start_s + 10, pace, s, p.pace)
            later(p.end_s + 10, pace, s, 1)

    def stage(i, number, st):
        a = hour.arrivals[int(i)]
        b = studies.active.get(i)
        sub = NS(
            owner=f"a{a.analyst}", dry_run=False, place=int(i), time=0, title=i, series=None, series_size=1
        )
        cov = a.coverage and Coverage(**{**a.coverage, "required": tuple(a.coverage.get("required", ()))})
        new = ActiveStudy(
            i,
            sub,
            NS(coverage=cov),
            number,
            st,
            b.participants if b else {n: Participant(r, pin="p") for n, r in a.rows.items()},
            now,
        )
        if b:
            new.follow(b)
            tell(b)
        studies.active[i] = new
        co.moved(i, b, new, now)
        tell(new)
        busy.discard(i)

    def advance(i, answers):
        a = studies.active[i]
        st = a.stage
        k = at[i] = at.get(i, -1) + 1
        if st.round and st.round.final:
            rows = {n: p.rows for n, p in a.participants.items()}
            T = sum(rows.values())
            done[i] = (
                now,
                1 - sum(rows[n] for n in rows if n not in answers) / T,
                1 - sum(rows[n] for n in st.missed_planning) / T,
                not rounds.rested_on_most(st, {n: a.participants[n] for n in answers}),
            )
            for n in a.silent:
                sites[n].late[i] = replace(a.task(n, None), late=True, need="spare")
            tell(a)
            del studies.active[i]
            co.moved(i, a, None, now)
            return
        missed = set(rounds.asked(st.round, a.participants)) - answers if st.round else set()
        if k == 1:
            marks[i, "big"] = sorted(answers, key=lambda n: -a.participants[n].rows)
        step = hour.steps[k]
        asked = tuple(marks[i, "big"][: hour.panels[step]]) if step in hour.panels else None
        marks.setdefault(i, {}).setdefault(step, round(now - a.born))
        tog = max(st.missed_together, tuple(sorted(missed)), key=lambda x: rounds.share_of(x, a.participants))
        stage(
            i,
            k + 1,
            Stage(
                format=api.PROTOCOL,
                state="pending",
                participant_list="",
                age_s=now - a.born,
                round=Round(k + 1, step, f"{i}/{k}", "", asked, step == "score"),
                missed_planning=tuple(sorted({*missed, *st.missed_planning})),
                missed_together=tog,
            ),
        )

    for i, a in enumerate(hour.arrivals):
        later(a.at_s + 10, stage, str(i), 0, Stage(format=api.PROTOCOL, state="pending", participant_list=""))

    def arrive(s, job, secs):
        if not s.pace:
            return later(now + 1, arrive, s, job, secs)
        t = job.task
        a = studies.active.get(t.study)
        pres.answered(s.name, now)
        s.sch.put_back(job, "answered", now + 2)
        s.dirty = True
        if t.final:
            s.late.pop(t.study, None)
        if a and a.stage.round.number == t.round:
            a.hear(NS(site=s.name, answer=Answer(summary="x"), computed_s=secs), now)
            if (
                hasattr(pres, "found_prompt")
                and t.final
                and pres.is_slow(s.name, now)
                and a.stragglers.has_kept_up(s.name)
            ):
                pres.found_prompt(s.name)
            if not a.awaited:
                co.nudge(a.id, now)

    def cost(s, step, t):
        return s.slow * hour.cost_s(step, hour.arrivals[int(t.study)].rows[s.name], people[s.name])

    tick = 0
    why = {}
    while len(done) < len(hour.arrivals) and now < 9000:
        tick += 1
        now = tick * DT
        while ev and ev[0][0] <= now:
            _, _, f, a = heapq.heappop(ev)
            f(*a)
        for s in sites.values():
            if not (s.hand or s.dirty or now >= s.beat):
                continue
            if not s.pace:
                for j in s.hand:
                    j.stopwatch.tick(now, counts=False)
                s.dirty = False
                s.beat = now + 1e9
                continue
            ended = False
            if s.hand:
                for j in s.hand:
                    j.paused = j.must_pause(s.hand, now)
                n = sum(not j.paused for j in s.hand)
                rate = s.pace * (1 if n < 2 else 2 * v.SHARED_PACE / n) * DT
                for j in list(s.hand):
                    t = j.task
                    j.stopwatch.tick(now, counts=not j.paused)
                    r = rate * (not j.paused)
                    if not j.paused:
                        j.moved_at = now
                    p = s.prep[t.study]
                    own = s.left[j]
                    if p > 0:
                        s.prep[t.study] = p - r
                        r = max(r - p, 0)
                    s.left[j] = own = own - r
                    if own <= 0 or not (j.wanted or (j.prepares and s.prep[t.study] > 0)):
                        if s.prep[t.study] > 0:
                            del s.prep[t.study]
                        s.hand.remove(j)
                        del s.left[j]
                        ended = True
                        s.sch.charge(j, secs := j.stopwatch.seconds(now))
                        j.state, j.paused = "sending", False
                        if j.wanted:
                            s.sparse[t.study] = s.sparse.get(t.study, 0) + (t.step in v.SPARSE)
                            if t.final:
                                s.scored[t.study] = j.began_at, now
                            if t.step in ("census", "score", "fit", "propose"):
                                s.own.add(t.study)
                            later(now + hour.link_s - DT, arrive, s, j, coarse_s(secs))
            polls = s.dirty or now >= s.beat
            if polls:
                tasks = [a.task(s.name, None) for a in studies.active.values() if s.name in a.silent] + [
                    *s.late.values()
                ]
                if not tasks and not s.sch.jobs and not s.hand:
                    pres._heard[s.name] = now, _IDLE
                    pres._beside[s.name] = []
                    s.dirty = False
                    s.beat = now + 2
                    continue
                s.sch.update(tasks, now)
            if polls or ended or (tick % 3 == 0 and len(s.hand) + len(s.sch.jobs) > 2):
                while j := s.sch.take(now, s.hand):
                    t = j.task
                    s.hand.append(j)
                    s.prep.setdefault(t.study, cost(s, "compile", t))
                    s.left[j] = cost(s, t.step, t)
                    if (
                        s.sparse.get(t.study, 0) < len(v.SPARSE)
                        and t.step not in ("profile", *v.SPARSE)
                        and t.study not in s.own
                    ):
                        s.left[j] += cost(s, "own steps", t)
            if polls:
                pres.hear(s.name, site_api.Poll(activity=s.sch.activity(now), protocol=api.PROTOCOL), now, 0)
                s.dirty = False
                s.beat = now + 1
        if "why" in X:
            for i, a in studies.active.items():
                if not a.stage.round or a.stage.round.final:
                    continue
                ph = {"profile": "P", "census": "C"}.get(a.stage.round.step, "L")

                def cat(n):
                    s = sites[n]
                    if n in a.stragglers.left_behind:
                        return "7left"
                    if not s.pace:
                        return "5offline" if pres.doing(n, "", now) != "offline" else "8gone"
                    if s.pace < 1:
                        return "4slow"
                    if n in a.stage.missed_planning:
                        return "3returned"
                    j = [j for j in s.sch.jobs.values() if j.task.study == i]
                    if j and (j[0].state == "queued" or j[0].paused):
                        return "2queued"
                    return "1healthy"

                c = "0closing" if i in busy else min(map(cat, a.silent), default="0closing")
                why[ph + c] = why.get(ph + c, 0) + DT
        for i, m in co.look(now, 0):
            if m and i not in busy:
                busy.add(i)
                a = studies.active[i]
                later(
                    now + (0.1 if m.kind == "begin" else hour.closing_s * (3 if a.stage.round.final else 1)),
                    advance,
                    i,
                    set(a.answers),
                )
    out = []
    for i, a in enumerate(hour.arrivals):
        i = str(i)
        t, cov, pl, mis = done.get(i, (now, 0, 0, 0))
        f = forced_s(sched, Outcome(0, 0, i, a.at_s, a.coverage, []), {n: (r, 0) for n, r in a.rows.items()})
        t0 = a.at_s + 10
        last = max(sites.values(), key=lambda s: (x := s.scored.get(i, (0, 0))[1]) * (x <= t))
        b, e = last.scored.get(i, (0, 0))
        txt = (
            f"s{seed} #{i} an{a.analyst} at {a.at_s:.0f} {a.coverage and (a.coverage['min_patient_share'], a.coverage['wait_s'])} {f:.0f}+{t - t0 - f:.0f} {' '.join(f'{k} {x}' for k, x in marks.get(i, {}).items())} | {last.name[-8:]} {b - t0:.0f}>{e - t0:.0f} "
            + " ".join(
                f"{p.pace:.1f}[{p.start_s - a.at_s:.0f},{p.end_s - a.at_s:.0f}]"
                for p in sched.troubles(last.name, a.at_s, t - 10)
            )
        )
        out.append((t - t0 - f, cov, pl, mis, marks.get(i, {}).get("score", 999), txt))
    return out, why


FLAT = ({"propose": 3}, 0.25, 0.3)
if __name__ == "__main__":
    a, b, comp = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    flat = comp == "flat"
    goal = 60 if flat else 150
    with ProcessPoolExecutor(4) as p:
        A = list(p.map(run, [(s, flat, 0 if flat else float(comp)) for s in range(a, b)]))
    R = [x for r, _ in A for x in r]
    if "why" in X:
        print(
            " ".join(
                f"{k}:{sum(w.get(k, 0) for _, w in A) / len(R):.1f}"
                for k in sorted({k for _, w in A for k in w})
            )
        )
    w = np.array([r[0] for r in R])
    open("slowest.txt", "w").write("\n".join(r[-1] for r in R if r[0] > goal) + "\n")
    print(
        f"{os.environ.get('X', '')} n{len(w)} p50 {np.median(w):.0f} p90 {np.quantile(w, 0.9):.0f} p95 {np.quantile(w, 0.95, method='higher'):.0f} mean {w.mean():.0f} capped {np.minimum(w, 2 * goal).mean():.1f} over {(w > goal).sum()} covers {np.mean([r[1] for r in R]):.1%} planned {np.mean([r[2] for r in R]):.1%} misfit {sum(r[3] for r in R)} score-opens {np.mean([r[4] for r in R]):.1f}"
    )
