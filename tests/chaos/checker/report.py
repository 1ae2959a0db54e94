"""The figures of one job or of many."""

from collections import Counter, defaultdict


class Report:
    def __init__(self):
        self.faults, self.rounds, self.counts, self.times = Counter(), Counter(), Counter(), defaultdict(list)

    def add(self, history):
        """Takes in a history that has been checked."""
        self.faults.update(fault["kind"] for fault in history.faults or [])
        self.rounds.update(
            it.failure["fault"] if it.failure else "committed" for it in history.rounds.values()
        )
        self.counts.update(history.counts)
        self.counts["faults on their own"] += sum(1 for episode in history.episodes if episode.single)
        self.counts["restarted processes"] += len(history.processes) - history.size
        for before, after in (pair for them in history.by_rank for pair in zip(them, them[1:])):
            self.counts.update(["restarts with a clock behind"] * (after.clock < before.clock))
        self.counts.update(["jobs that rightly lost their log"] * history.log_is_lost())
        self.counts["calls in doubt"] += sum(
            1 for it in history.processes for call in it.calls if call.doubts
        )
        for fault in history.faults or []:
            self.counts.update(["commits unheard by a minority"] * fault.get("unheard", False))
            self.counts.update(["kills that a child outlived"] * fault.get("outlived", False))
            self.counts.update(["faults during a fetch"] * fault.get("fetching", False))
            self.counts.update(f"restarts on {disk} disks" for disk in [fault.get("disks")] if disk)
            self.counts.update(
                {what: fault[what] for what in ("packets damaged", "sockets reset") if what in fault}
            )
        for name, times in history.times.items():
            self.times[name] += times
        heard = [commit.heard for commit in history.commits]
        self.times["between commits"] += [after - before for before, after in zip(heard, heard[1:])]

    def merge(self, other):
        self.faults += other.faults
        self.rounds += other.rounds
        self.counts += other.counts
        for name, times in other.times.items():
            self.times[name] += times

    def __str__(self):
        listed = lambda counter: ", ".join(f"{count} {name}" for name, count in counter.most_common())
        failed = self.rounds - Counter(committed=self.rounds["committed"])
        lines = [
            f"{sum(self.faults.values())} faults: {listed(self.faults)}",
            f"{self.rounds['committed']} rounds committed, {sum(failed.values())} failed: {listed(failed)}",
            listed(self.counts),
            f"{'seconds':<36}{'count':>7}{'median':>9}{'90%':>9}{'most':>9}",
        ]
        for name, times in sorted((name, sorted(times)) for name, times in self.times.items() if times):
            figures = (times[len(times) // 2], times[len(times) * 9 // 10], times[-1])
            lines.append(f"{name:<36}{len(times):>7}" + "".join(f"{it:>9.2f}" for it in figures))
        return "\n".join(lines)


def summarise(violations, most=3):
    """The first few violations of each promise."""
    by_promise = defaultdict(list)
    for promise, what in violations:
        by_promise[promise].append(what)
    for promise, whats in by_promise.items():
        yield from (f"  VIOLATION of promise {promise}: {what}" for what in whats[:most])
        if len(whats) > most:
            yield f"  ... and {len(whats) - most} more of promise {promise}"
