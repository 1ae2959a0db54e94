"""A job that is given its id goes on through random kills, reboots, takeovers and resizes, with one history.

STORIES=100 tells more of them.
"""

import itertools
import os
import random
import shutil
import signal

import pytest
from machines import Machines
from tools import PROGRAMS


class Story:
    def __init__(self, job, seed):
        self.job, self.dice = job, random.Random(seed)
        self.names = (f"m{number}" for number in itertools.count())
        job.store, job.program = "{}", PROGRAMS / "walker.py"
        self.deal([next(self.names) for _ in range(4)])

    def deal(self, names, *once):
        """Gives each machine a new place, and starts it there."""
        self.ranks = self.dice.choice([1, 2])
        self.job.sizes = [self.ranks] * len(names)
        self.places = {name: f"--first-rank={node * self.ranks}" for node, name in enumerate(names)}
        for name in names:
            self.boot(name, *once)

    def boot(self, name, *once):
        self.job.launch(name, self.places[name], "--max-restarts=100", *once, ranks=self.ranks)

    def victim(self):
        name = self.dice.choice(list(self.places))
        self.job.kill(name)
        return name

    def kill_a_rank(self):
        rank = self.dice.randrange(sum(self.job.sizes))
        os.kill(self.job.events("step", rank=rank)[-1]["pid"], signal.SIGKILL)

    def reboot(self):
        self.boot(self.victim())

    def replace_a_disk(self):
        name = self.victim()
        shutil.rmtree(self.job.folder / name)
        self.boot(name)

    def lose_a_machine_to_a_spare(self):
        spare = next(self.names)
        self.job.spare(spare, "--max-restarts=100", ranks=self.ranks)
        del self.places[self.victim()]
        self.places[spare] = "--spare"

    def cut_the_power(self):
        self.job.kill(*self.places)
        for name in self.dice.sample(list(self.places), len(self.places)):
            self.boot(name)

    def resize(self):
        """One machine may go and one may come, and all change places."""
        self.job.kill(*self.places)
        names = self.dice.sample(list(self.places), len(self.places) - self.dice.randrange(2))
        names += [next(self.names) for _ in range(self.dice.choice([4, 5]) - len(names))]
        self.deal(self.dice.sample(names, len(names)), "--resize")

    TURNS = (kill_a_rank, reboot, replace_a_disk, lose_a_machine_to_a_spare, cut_the_power, resize)

    def goes_on(self):
        self.job.goes_on(lambda hosts: set(hosts) == set(self.places) and len(hosts) == sum(self.job.sizes))


@pytest.mark.parametrize("seed", range(int(os.environ.get("STORIES", "4"))))
def test_a_job_with_its_id_resumes_after_each_turn_of_a_random_story(tmp_path, seed):
    with Machines(tmp_path) as job:
        story = Story(job, seed)
        for turn in story.dice.sample(Story.TURNS, len(Story.TURNS)) + story.dice.choices(Story.TURNS, k=2):
            story.goes_on()
            print(turn.__name__, story.places)
            turn(story)
        story.goes_on()
        job.finish()
        steps = job.events("step")
        assert {it["job"] for it in steps} == {job.environment["COSCATTER_JOB"]}
        made = [(it["step"], it["rank"]) for it in steps]
        assert len(set(made)) == len(made), "a step has committed twice"
