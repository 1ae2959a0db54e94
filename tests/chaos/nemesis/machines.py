"""Machines and disks. All of it lives in the job's own namespaces, and goes with them."""

import contextlib
import fcntl
import itertools
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

SCRATCH = Path("/run/chaos")
FREEZE, THAW, SHUTDOWN, WITHOUT_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2
numbers = itertools.count()


def sh(*command, text=None):
    done = subprocess.run(list(map(str, command)), input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def make_switch():
    for private in (Path("/run/netns"), SCRATCH):
        private.mkdir(exist_ok=True)
        sh("mount", "-t", "tmpfs", "none", private)
    lines = [
        "link set lo up",
        "link add switch address 02:00:00:00:ff:fe type bridge",  # or it would change with each new port
        "addr add 198.18.255.254/16 dev switch",
        "link set switch up",
    ]
    sh("ip", "-batch", "-", text="\n".join(lines))


class Machine:
    """A network namespace behind one link, throttled both ways."""

    def __init__(self, number, machines, mbit):
        self.address, port = f"198.18.0.{number + 1}", f"port{number}"
        self.enter = ["nsenter", f"--net=/run/netns/{self.address}"]
        sh("ip", "netns", "add", self.address)
        sh("ip", *f"link add {port} master switch up type veth peer name link0 netns {self.address}".split())
        mac = "02:00:00:00:00:{:02x}".format
        lines = [
            "link set lo up",
            f"addr add {self.address}/16 dev link0",
            f"link set link0 address {mac(number)} up",
        ]
        # All namespaces share the kernel's limit on learned neighbours, which is often only 1,024.
        lines += [
            f"neigh add 198.18.0.{n + 1} lladdr {mac(n)} dev link0 nud permanent" for n in range(machines)
        ]
        sh(*self.enter, "ip", "-batch", "-", text="\n".join(lines))
        self.port = port
        self.throttle(mbit, mbit)

    def throttle(self, arriving_mbit, leaving_mbit):
        rule = "qdisc replace dev {} root tbf rate {:.0f}kbit burst 16k latency 100ms".format
        sh("tc", *rule(self.port, 1000 * arriving_mbit).split())
        sh(*self.enter, "tc", *rule("link0", 1000 * leaving_mbit).split())

    def filter(self, arriving="", leaving=""):
        """Applies nftables rules. Returns the way to lift them, which gives the packets that they counted."""
        table = f"t{next(numbers)}"
        chain = lambda hook, rules: f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}\n}}\n"
        rules = f"table ip {table} {{\n{chain('prerouting', arriving)}{chain('output', leaving)}}}\n"
        sh(*self.enter, "nft", "-f", "-", text=rules)

        def lift():
            listed = sh(*self.enter, "nft", "list", "table", "ip", table) if "counter" in arriving else ""
            sh(*self.enter, "nft", "delete", "table", "ip", table)
            return sum(map(int, re.findall(r"packets (\d+)", listed)))

        return lift

    def reset_connections(self, state="established"):
        return len(sh(*self.enter, "ss", "-HKtn", "state", state).splitlines())


class Disk:
    """A small ext4 on a loop device, which can lose what was not synced. Failing that, a tmpfs."""

    real = True

    def __init__(self):
        self.folder = SCRATCH / f"disk{next(numbers)}"
        self.image = self.folder.with_suffix(".image")
        self.folder.mkdir()
        if Disk.real:
            try:
                sh(
                    "mkfs.ext4",
                    "-qF",
                    "-m0",
                    "-b4096",
                    "-Elazy_journal_init,lazy_itable_init",
                    "-Jsize=4",
                    self.image,
                    "128M",
                )
                self.mount()
            except (RuntimeError, FileNotFoundError):
                Disk.real = False
        if not Disk.real:
            sh("mount", "-t", "tmpfs", "-o", "size=128M", "none", self.folder)

    def mount(self):
        sh("mount", "-o", "loop,noinit_itable", self.image, self.folder)

    def control(self, request, argument=0):
        folder = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)

    def cut_power(self):
        """From now on every access fails, and what was not synced is gone."""
        if Disk.real:
            self.control(SHUTDOWN, WITHOUT_FLUSH)

    def power_on(self):
        if Disk.real:
            # A new image, since a child that is being forked may keep the old one mounted for a moment.
            old, self.image = self.image, SCRATCH / f"disk{next(numbers)}.image"
            sh("umount", "--lazy", self.folder)
            sh("cp", "--sparse=always", old, self.image)
            old.unlink()
            self.mount()

    def discard(self):
        sh("umount", "--lazy", self.folder)
        self.image.unlink(missing_ok=True)

    def files(self):
        return sorted(path for path in self.folder.glob("rank-*/**/*") if path.is_file())

    def snapshot(self):
        return {path.relative_to(self.folder): path.read_bytes() for path in self.files()}

    def restore(self, snapshot):
        """The folder stays, as on a volume that is rolled back, so nothing shows the rank that its store is old."""
        for path in self.files():
            path.unlink()
        for folder in [] if snapshot else self.folder.glob("rank-*"):
            shutil.rmtree(folder)
        for name, content in snapshot.items():
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_bytes(content)
        sh("sync", "--file-system", self.folder)

    def move_to_copy(self):
        for folder in list(self.folder.glob("rank-*")):
            copy = shutil.copytree(folder, self.folder / "copy")
            shutil.rmtree(folder)
            copy.rename(folder)
        sh("sync", "--file-system", self.folder)

    def damage(self, dice):
        files = {name: bytearray(content) for name, content in self.snapshot().items()}
        for name in dice.sample(sorted(files), min(len(files), dice.choice([1, 2, 4, 99]))):
            content = files[name]
            used = len(content.rstrip(b"\0")) or 1
            at = dice.randrange(min(used, dice.choice([64, used, used])))
            how = dice.choice(["bit", "bit", "zeros", "noise", "truncate", "remove", "swap"])
            if how == "bit" and content:
                content[at] ^= 1 << dice.randrange(8)
            elif how in ("zeros", "noise"):
                content[at : at + 512] = bytes(512) if how == "zeros" else dice.randbytes(512)
            elif how == "truncate":
                del content[at:]
            elif how == "swap":
                files[name] = bytearray(files[dice.choice(sorted(files))])
            else:
                del files[name]
        self.restore(files)

    def fill(self):
        with open(self.folder / "filler", "wb") as filler:
            for power in range(27, 11, -1):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, 1 << power)

    def unfill(self):
        (self.folder / "filler").unlink()
        sh("sync", "--file-system", self.folder)
