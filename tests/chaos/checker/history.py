"""Reads the records, and sorts them into processes, calls, rounds and episodes of faults."""

import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from .forgetting import forgettable, last_heard, without_hearing
from .hosts import Hosts


def read_lines(path):
    """The objects in a file. A kill or a power loss may have torn the last."""
    return [json.loads(line) for line in Path(path).read_text().split("\n")[:-1] if "\0" not in line]


def read_records(folders):
    """The events of each process, by its name."""
    paths = [path for folder in folders for path in Path(folder).rglob("*.record")]
    return {
        path.stem: with_panics(events, path) + slow_syncs(events, path)
        for path in sorted(paths)
        if (events := read_lines(path))
    }


def slow_syncs(events, path):
    """When the disk of this process was slow through no fault that was meant, as its valve has logged."""
    log, began, ended = path.with_name(f"{events[0]['rank']}.syncs"), events[0]["t"], events[-1]["t"]
    spans = read_lines(log) if log.exists() else []
    return [it | {"is": "slow sync", "t": ended} for it in spans if it["began"] < ended and began < it["ended"]]


def covered(spans, begin, end):
    """For how long between two times at least one of the spans lasted."""
    seconds = 0
    for began, ended in sorted((it["began"], min(end, it["ended"])) for it in spans):
        seconds += max(0, ended - max(begin, began))
        begin = max(begin, ended)
    return seconds


def with_panics(events, path):
    """A panic on one of the library's threads may end no process, and show only in the log beside the record."""
    log = path.with_suffix(".log")
    lines = log.read_text(errors="replace").splitlines() if log.exists() else []
    return events + [{"is": "panic", "text": it, "t": events[-1]["t"]} for it in lines if "panicked at" in it]


@dataclass
class Call:
    process: "Process"
    made: dict
    wait: dict = None
    doubts: list = field(default_factory=list)
    outcome: dict = None
    naps: list = field(default_factory=list)  # when its callback slept: [from, until]
    misdeeds: list = field(default_factory=list)  # what its callback did that must fail the round
    callback: dict = None

    def __str__(self):
        return f"call {self.made['call']} of {self.process}"

    def waited(self, begin, end):
        """For how long between two times the caller was waiting for this."""
        until = self.outcome["t"] if self.outcome else self.process.ended
        if not self.wait:
            return 0
        return max(0, min(end, until) - max(begin, self.wait["t"])) - self.napped(begin, min(end, until))

    def napped(self, begin, end):
        """For how long between two times the caller's thread slept in its own callback."""
        return sum(max(0, min(end, woke) - max(begin, slept)) for slept, woke in self.naps)

    @property
    def mistakes(self):
        return [it for it in (self.made.get("bad"), *self.misdeeds) if it]


class Process:
    """One incarnation of a rank."""

    def __init__(self, name, events):
        self.name, self.start, self.rank = name, events[0], events[0]["rank"]
        self.started, self.ended = events[0]["t"], events[-1]["t"]
        self.all, self.events = events, defaultdict(list)
        for event in events:
            self.events[event["is"]].append(event)
        self.joined = next(iter(self.events["joined"]), None)
        self.clock = next((it["ahead"] for it in self.events["clock"]), 0)
        self.settings = next(iter(self.events["settings"]), {})
        self.replaced = math.inf  # when a later incarnation started
        self.superseded = math.inf  # when a later incarnation had joined
        calls = {made["call"]: Call(self, made) for made in self.events["call"]}
        for event in self.events["wait"]:
            calls[event["call"]].wait = event
        for event in self.events["doubt"]:
            calls[event["call"]].doubts.append(event)
        for event in self.events["outcome"]:
            calls[event["call"]].outcome = event
        for event, woke in zip(self.events["nap"], self.events["napped"] + [{"t": self.ended}]):
            calls[event["call"]].naps.append((event["t"], woke["t"]))
        for event in self.events["misdeed"]:
            calls[event["call"]].misdeeds.append(event["did"])
        for event in self.events["callback"]:
            calls[event["call"]].callback = event
        self.calls = list(calls.values())
        self.closing = next((made["t"] for made in self.events["call"] if made.get("close")), math.inf)
        answers = self.events["answer"]
        self.reads = list(zip(self.events["read"], answers + [None]))
        self.reads += [(it["read"], it) for it in self.events["caller's answer"]]

    def __str__(self):
        return self.name


class Round:
    """What was heard of one round."""

    def __init__(self, number):
        self.number = number
        self.hearers = []  # the calls that were given its outcome
        self.claims = []  # (process, time, tag): every sign that it committed
        self.calls = {}  # for a commit: each rank's call, where the record has it

    def settle(self):
        self.failures = [call for call in self.hearers if "error" in call.outcome]
        self.failure = self.failures[0].outcome if self.failures else None
        self.committed = bool(self.claims) and not self.failures  # as a scatter
        self.tag = self.claims[0][2] if self.claims else None
        self.gatherers = [call for call in self.hearers if call.outcome.get("gathered")]
        self.gathered = bool(self.gatherers) and not self.failures and not self.claims
        if self.gathered:
            self.tag = self.gatherers[0].made["step"]
        self.heard = min([claim[1] for claim in self.claims] + [call.outcome["t"] for call in self.hearers])

    def called(self):
        """When the last rank made its call. It cannot have committed before."""
        return max((call.made["t"] for call in self.calls.values()), default=0)


@dataclass
class Episode:
    """Faults with no commit between them, until a round that was begun after all of them commits."""

    faults: list
    end: float
    recovery: Round = None

    @property
    def begin(self):
        return self.faults[0]["begin"]

    @property
    def settled(self):
        return self.recovery.heard if self.recovery else math.inf

    @property
    def single(self):
        return self.faults[0] if len(self.faults) == 1 else None


class History:
    def __init__(self, records, faults, oracle, skew=0.0, lost_records=()):
        """`faults` is None if nobody kept a log. `skew` bounds the difference between two clocks."""
        self.oracle, self.skew, self.faults, self.lost_records = oracle, skew, faults, set(lost_records)
        self.records = records
        self.processes = sorted((Process(*item) for item in records.items()), key=lambda it: it.started)
        first = self.processes[0].start
        self.job, self.keep, self.bare, self.timeout = (
            first[key] for key in ("job", "keep", "bare", "timeout")
        )
        self.began, self.ended = first["t"], max(process.ended for process in self.processes)
        self.size = self.job["ranks"]
        joined = [process.joined for process in self.processes if process.joined]
        self.hosts = Hosts(joined[0]["hosts"] if joined else [0] * self.size)
        self.counts, self.times = Counter(), defaultdict(list)
        for ranks, first_round, dead_by in list(forgettable(self)):
            for n, process in enumerate(self.processes):
                successor = next((it for it in self.processes[n + 1 :] if it.rank == process.rank), None)
                if process.rank not in ranks or not successor:
                    continue
                if process.ended < dead_by:
                    self.processes[n] = Process(process.name, without_hearing(process.all, first_round))
                elif self.bare and successor.started < dead_by:
                    # It lingers, so it answers for every round that it first hears of once it is replaced.
                    last = last_heard(process.all, successor.started)
                    if last >= first_round:
                        events = without_hearing(process.all, first_round, last)
                        self.processes[n] = Process(process.name, events)
        self.by_rank = [[it for it in self.processes if it.rank == rank] for rank in range(self.size)]
        for incarnations in self.by_rank:
            for n, process in enumerate(incarnations[:-1]):
                later = incarnations[n + 1 :]
                process.replaced = later[0].started
                process.superseded = min((it.joined["t"] for it in later if it.joined), default=math.inf)
        self.rounds = self._gather_rounds()
        self.commits = [it for it in self.rounds.values() if it.committed]
        self.gathers = [it for it in self.rounds.values() if it.gathered]
        self.successes = [it for it in self.rounds.values() if it.committed or it.gathered]
        self._match_calls()
        self.checkpoint_calls = defaultdict(list)
        for call in (call for process in self.processes for call in process.calls if "pins" in call.made):
            self.checkpoint_calls[call.made["as"]].append(call)
        self.episodes = self._group_faults()

    def _gather_rounds(self):
        rounds = {}
        at = lambda number: rounds.setdefault(number, Round(number))
        for process in self.processes:
            for call in process.calls:
                if call.outcome and "round" in call.outcome:
                    at(call.outcome["round"]).hearers.append(call)
            for event in process.events["outcome"] + process.events["open"] + process.events["joined"]:
                signs = [(event["round"], event["tag"])] if "tag" in event else []
                for number, tag in (
                    signs + event.get("kept", []) + ([event["last"]] if event.get("last") else [])
                ):
                    at(number).claims.append((process, event["t"], tag))
        for it in rounds.values():
            it.settle()
        return dict(sorted(rounds.items()))

    def _match_calls(self):
        """A rank that died without an outcome took part with its last call for that step, or its gather for that round."""
        unanswered = defaultdict(list)
        for process in self.processes:
            for call in process.calls:
                if not call.outcome and call.made["t"] < process.superseded + self.skew:
                    unanswered[call.made.get("step"), call.made.get("as")].append(call)
        for commit in self.successes:
            calls = unanswered[commit.tag, commit.number if commit.gathered else None]
            in_time = [call for call in calls if call.made["t"] < commit.heard + self.skew]
            commit.calls = {call.process.rank: call for call in in_time + commit.hearers}

    def _group_faults(self):
        episodes = []
        for fault in sorted(self.faults or [], key=lambda it: it["begin"]):
            if not episodes or episodes[-1].settled < fault["begin"]:
                episodes.append(Episode([], 0))
            episode = episodes[-1]
            episode.faults.append(fault)
            episode.end = max(episode.end, fault["end"])
            fresh = lambda it: min((call.made["t"] for call in it.calls.values()), default=0) > episode.end
            episode.recovery = next((it for it in self.commits if it.heard > episode.end and fresh(it)), None)
        return episodes

    def episodes_between(self, begin, end):
        return [it for it in self.episodes if it.begin - self.skew <= end and begin <= it.settled + self.skew]

    def ruined(self, time):
        """The ranks that have lost their disks together by this time, in a fault beyond the tolerance."""
        return {
            rank for it in self.faults or [] if it.get("ruin") and it["begin"] < time for rank in it["ranks"]
        }

    def log_is_lost(self):
        """Whether a rank stopped as *log lost*, and had the right to."""
        stops = [
            stop for process in self.processes for stop in process.events["stop"] if stop.get("log lost")
        ]
        return not self.bare and any(not self.hosts.may_lose_log(self.ruined(stop["t"])) for stop in stops)

    def stalled(self, begin, end, disks=True):
        """The longest that a process went without a processor between two times, pauses aside, or some sync was slow."""
        syncs = [it for process in self.processes for it in process.events["slow sync"] if disks]
        pauses = [it for it in self.faults or [] if it["kind"] in ("pause", "replace", "power-loss")]
        worst = 0
        for process in self.processes:
            stalls = [it for it in process.events["stall"] if it["began"] < end and begin < it["ended"]]
            meant = lambda stall: any(
                process.rank in it["ranks"] and stall["began"] < it["end"] and it["begin"] < stall["ended"]
                for it in pauses
            )
            # A replaced process holds up nobody, and may have been left paused on purpose.
            stalls = [it for it in stalls if it["ended"] < process.replaced]
            worst = max(worst, covered([it for it in stalls if not meant(it)] + syncs, begin, end))
        return worst

    def starved(self, time):
        """Whether the machine itself kept a process silent for a whole timeout, about then."""
        return self.stalled(time - 2 * self.timeout, time + self.timeout, disks=False) >= self.timeout

    def at(self, time):
        return f"{time - self.began:.3f} s"
