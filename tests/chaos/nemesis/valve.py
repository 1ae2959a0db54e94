"""A FUSE file system in front of a disk, so that the disk can be slow or fail, and be mended under a live rank.

An ext4 that has failed stays so until it is mounted again. The layouts are those of linux/fuse.h, version 7.26.
"""

import ctypes
import errno
import json
import os
import stat
import struct
import threading
import time

REQUEST, LARGEST_WRITE, ROOT, UNCACHED, BIG_WRITES, SETS_SIZE = "IIQQ16x", 1 << 17, 1, 1, 1 << 5, 1 << 3
OPERATIONS = {
    1: "lookup",
    2: "forget",
    3: "getattr",
    4: "setattr",
    9: "mkdir",
    10: "unlink",
    11: "rmdir",
    12: "rename",
    14: "open",
    15: "read",
    16: "write",
    17: "statfs",
    18: "release",
    20: "fsync",
    26: "init",
    27: "opendir",
    28: "readdir",
    29: "release",
    30: "fsync",
    35: "create",
    42: "forget_many",
    43: "fallocate",
}
INTERRUPT = 36
WRITES = {"setattr", "mkdir", "unlink", "rmdir", "rename", "write", "fsync", "create", "fallocate"}
# The ways in which a disk can fail, each with the operations that then give EIO.
FAILURES = {"writes": WRITES, "syncs": {"fsync"}, "writes and reads": WRITES | {"read"}, "reads": {"read"}}
# The disk behind is in memory, and syncs in milliseconds. But a busy machine can hold up the kernel's threads for a second.
USUAL_SYNC_SECONDS = 0.05
# A sync that is slow because the rank has written much is the rank's own doing.
LEAST_BYTES_PER_SECOND = 4e6


def mount(folder):
    """Gives the descriptor on which the kernel asks."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None, use_errno=True).mount(b"valve", bytes(folder), b"fuse", 0, options):
        raise OSError(ctypes.get_errno(), "cannot mount a FUSE file system")
    return device


def attributes(it):
    sizes = (it.st_ino, it.st_size, it.st_blocks, int(it.st_atime), int(it.st_mtime), int(it.st_ctime))
    return struct.pack("6Q12xII12xI4x", *sizes, it.st_mode, it.st_nlink, 4096)


def names(body):
    return body.split(b"\0")


class Valve:
    def __init__(self, behind, log, cores, may_lose_power):
        """`log` gets the times of the syncs over which the machine itself was slow. It is served on `cores`."""
        self.log = log
        self.behind, self.folder = behind, behind.with_suffix(".valve")
        self.folder.mkdir()
        self.failing, self.sync_seconds = set(), 0
        self.syncs_left = 0  # before it begins to fail
        self.room_bytes, self.used_bytes = None, 0  # by which files may still grow, if that is limited
        # Only a power loss shows whether a sync has reached the disk behind.
        self.may_lose_power, self.unsynced_bytes = may_lose_power, 0
        self.nodes, self.lookups, self.listings = {}, {}, {}
        self.device = mount(self.folder)
        threading.Thread(target=self._serve, args=[cores], daemon=True).start()

    def _serve(self, cores):
        os.sched_setaffinity(0, cores)
        while True:
            try:
                request = os.read(self.device, 2 * LARGEST_WRITE)
            except FileNotFoundError:
                continue  # The caller has taken it back.
            _, code, number, node = struct.unpack_from(REQUEST, request)
            if code == INTERRUPT:
                continue
            error, answer = 0, b""
            try:
                answer = self._answer(OPERATIONS.get(code), node, request[struct.calcsize(REQUEST) :])
            except OSError as failure:
                error = failure.errno
            try:
                if answer is not None:
                    os.write(self.device, struct.pack("IiQ", 16 + len(answer), -error, number) + answer)
            except FileNotFoundError:
                pass

    def _answer(self, operation, node, body):
        if operation == "fsync":
            until = time.time() + self.sync_seconds
            while self.sync_seconds and time.time() < until:
                time.sleep(0.002)
        if not operation:
            raise OSError(errno.ENOSYS, "not implemented")
        if self.syncs_left:
            self.syncs_left -= operation == "fsync"
        elif operation in self.failing:
            raise OSError(errno.EIO, "the disk has failed")
        return getattr(self, operation)(node, body)

    def _path(self, node, name=None):
        """Nodes are held open, so that they outlive their names."""
        path = bytes(self.behind) if node == ROOT else b"/proc/self/fd/%d" % node
        return path + b"/" + name if name else path

    def _entry(self, path):
        found = os.stat(path)
        key = found.st_dev, found.st_ino
        if key not in self.nodes:
            self.nodes[key] = os.open(path, os.O_PATH)
        node = self.nodes[key]
        self.lookups[node] = key, self.lookups.get(node, (key, 0))[1] + 1
        return struct.pack("Q32x", node) + attributes(found)

    def init(self, node, body):
        return struct.pack("4I4xI40x", 7, 26, 0, BIG_WRITES, LARGEST_WRITE)

    def lookup(self, node, body):
        return self._entry(self._path(node, names(body)[0]))

    def forget(self, node, body):
        key, count = self.lookups.pop(node, (None, 0))
        if (count := count - struct.unpack_from("Q", body)[0]) > 0:
            self.lookups[node] = key, count
        elif key:
            os.close(self.nodes.pop(key))

    def forget_many(self, node, body):
        for at in range(8, len(body), 16):
            self.forget(struct.unpack_from("Q", body, at)[0], body[at + 8 :])

    def getattr(self, node, body):
        return bytes(16) + attributes(os.stat(self._path(node)))

    def setattr(self, node, body):
        valid, size = struct.unpack_from("I12xQ", body)
        if valid & SETS_SIZE:
            os.truncate(self._path(node), size)
        return self.getattr(node, body)

    def statfs(self, node, body):
        it = os.statvfs(self.behind)
        counts = (it.f_blocks, it.f_bfree, it.f_bavail, it.f_files, it.f_ffree)
        return struct.pack("5Q3I28x", *counts, it.f_bsize, it.f_namemax, it.f_frsize)

    def mkdir(self, node, body):
        os.mkdir(path := self._path(node, names(body[8:])[0]))
        return self._entry(path)

    def unlink(self, node, body):
        return os.unlink(self._path(node, names(body)[0])) or b""

    def rmdir(self, node, body):
        return os.rmdir(self._path(node, names(body)[0])) or b""

    def rename(self, node, body):
        (target,), (old, new, *_) = struct.unpack_from("Q", body), names(body[8:])
        return os.rename(self._path(node, old), self._path(target, new)) or b""

    def open(self, node, body):
        return struct.pack("QI4x", os.open(self._path(node), os.O_RDWR), UNCACHED)

    def create(self, node, body):
        handle = os.open(path := self._path(node, names(body[16:])[0]), os.O_RDWR | os.O_CREAT, 0o644)
        return self._entry(path) + struct.pack("QI4x", handle, UNCACHED)

    def read(self, node, body):
        handle, offset, size = struct.unpack_from("QQI", body)
        return os.pread(handle, size, offset)

    def write(self, node, body):
        handle, offset = struct.unpack_from("QQ", body)
        if (room := self.room_bytes) is not None:
            growth = max(0, offset + len(body) - 40 - os.fstat(handle).st_size)
            if self.used_bytes + growth > room:
                raise OSError(errno.ENOSPC, "the disk is full")
            self.used_bytes += growth
        self.unsynced_bytes += len(body) - 40
        return struct.pack("I4x", os.pwrite(handle, body[40:], offset))

    def fallocate(self, node, body):
        return os.posix_fallocate(*struct.unpack_from("3Q", body)) or b""

    def fsync(self, node, body):
        if not self.may_lose_power:
            return b""
        began, (handle, only_data) = time.time(), struct.unpack_from("QI", body)
        due, self.unsynced_bytes = began + USUAL_SYNC_SECONDS + self.unsynced_bytes / LEAST_BYTES_PER_SECOND, 0
        (os.fdatasync if only_data else os.fsync)(handle)
        if (ended := time.time()) > due:
            with open(self.log, "a") as log:
                print(json.dumps({"began": due, "ended": ended}), file=log)
        return b""

    def release(self, node, body):
        (handle,) = struct.unpack_from("Q", body)
        self.listings.pop(handle, None)
        return os.close(handle) or b""

    def opendir(self, node, body):
        return struct.pack("Q8x", os.open(self._path(node), os.O_RDONLY | os.O_DIRECTORY))

    def readdir(self, node, body):
        handle, offset, size = struct.unpack_from("QQI", body)
        if not offset:
            self.listings[handle] = list(os.scandir(self._path(node)))
        answer = b""
        for place, it in list(enumerate(self.listings[handle], 1))[offset:]:
            kind = (stat.S_IFDIR if it.is_dir() else stat.S_IFREG) >> 12
            entry = struct.pack("QQII", it.inode(), place, len(it.name), kind) + it.name
            entry += bytes(-len(entry) % 8)
            if len(answer + entry) > size:
                break
            answer += entry
        return answer
