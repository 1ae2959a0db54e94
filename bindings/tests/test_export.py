"""`coscatter export` against `read`, on the stores of a job that has not closed, and of earlier releases."""

import os
import re
import shutil
import struct
import sys

import numpy as np
import pytest
from tools import PROGRAMS, ROOT, job_in, launch, need, run

RELEASES = ROOT / "crates/coscatter/tests/stores/crashed"


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exported")
    program = "env", "COSCATTER_KEEP=32", sys.executable, PROGRAMS / "exported.py", folder
    launch(4, *program, options=("--store", folder / "store"))
    return folder


def export(stores, tag, file, *options, succeeds=True):
    stores = (f"--store={it}" for it in stores)
    return run("coscatter", "export", *stores, f"--tag={tag}", file, *options, succeeds=succeeds)


def is_same(first, second):
    first, second = np.load(first), np.load(second)
    return (first.dtype, first.shape, first.tobytes()) == (second.dtype, second.shape, second.tobytes())


def contents(folder):
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def copies(store, round, owner):
    """A block's file has its round, epoch and owner after a header of 16 bytes."""

    def title(file):
        return struct.unpack_from("<QQI", file.read_bytes(), 16)[::2]

    return sorted(it for it in store.glob("*/block-*") if title(it) == (round, owner))


def test_every_type_and_layout_loads_as_it_was_read_and_no_store_changes(job, tmp_path):
    before = contents(job / "store")
    for tag in range(29):
        export([job / "store"], tag, tmp_path / "out.npy")
        assert is_same(tmp_path / "out.npy", job / f"{tag}.npy"), tag
    assert contents(job / "store") == before


def test_any_three_of_four_stores_do_and_what_one_lacks_is_named(job, tmp_path):
    stores, out = sorted((job / "store").glob("rank-*")), tmp_path / "out.npy"
    held = {
        owner for owner in range(4) if any(it.parent == stores[0] for it in copies(job / "store", 2, owner))
    }
    said = export(stores[:1], 0, out, succeeds=False)
    assert "no intact block of ranks {}, {},".format(*sorted({0, 1, 2, 3} - held)) in said
    assert "no commit with the tag 99" in export(stores, 99, out, succeeds=False)
    assert "no rank's store" in export([tmp_path], 0, out, succeeds=False)
    assert not list(tmp_path.iterdir())
    for lost in stores:
        export(set(stores) - {lost}, 2, out)
        assert is_same(out, job / "2.npy")


def test_a_damaged_block_comes_from_its_copy_and_without_one_nothing_is_written(job, tmp_path):
    store, out = shutil.copytree(job / "store", tmp_path / "store"), tmp_path / "out.npy"
    for file, has_copy in zip(copies(store, 28, 2), [True, False], strict=True):
        data = bytearray(file.read_bytes())
        data[len(data) // 2] ^= 1
        file.write_bytes(data)
        said = export([store], 26, out, succeeds=has_copy)
        assert is_same(out, job / "26.npy")
    assert "no intact block of rank 2," in said
    assert sorted(tmp_path.iterdir()) == [out, store]


def test_blocks_count_only_if_a_state_of_the_same_run_has_heard_them_commit(tmp_path):
    def commit(store, value):
        program = f"""if True:
            import coscatter
            world = coscatter.join()
            world.scatter(coscatter.Layout.blocks(2, 2), "max", [0, 1], [{value}, {value}], tag=5)
            world.close()"""
        launch(2, sys.executable, "-c", program, options=("--store", store, "--job", job_in(store)))

    store, other, out = tmp_path / "store", tmp_path / "other", tmp_path / "out.npy"
    commit(store, 1)
    states = {it: it.read_bytes() for it in store.glob("*/state*")}
    commit(store, 2)
    for rank, is_heard in enumerate([True, False]):
        for file in store.glob(f"rank-{rank}/state*"):
            file.write_bytes(states.get(file, b""))
        said = export([store], 5, out, succeeds=is_heard)
        assert is_heard or "may have committed" in said
        assert list(np.load(out)) == [2, 2]
    commit(other, 3)
    assert "different runs" in export([store, other], 5, out, succeeds=False)


def test_an_array_is_exported_in_far_less_memory_than_its_block(tmp_path):
    program = """if True:
        import coscatter, numpy
        cells = numpy.arange(0, 24_000_000, 3)
        coscatter.join().scatter(coscatter.Layout.blocks(24_000_000, 1), "sum", cells, cells)"""
    launch(1, sys.executable, "-c", program, options=("--store", tmp_path / "store"))
    command = f"coscatter export --store {tmp_path}/store --tag 0 {tmp_path}/out.npy"
    run("sh", "-c", f"ulimit -d 32000 && exec {command}")
    assert np.array_equal(np.load(tmp_path / "out.npy", mmap_mode="r")[::3], np.arange(0, 24_000_000, 3))


@pytest.mark.parametrize("store", sorted(RELEASES.glob("*/answers")), ids=lambda it: it.parent.name)
def test_the_stores_of_earlier_releases_give_what_those_read(store, tmp_path):
    answers = {tag: eval(values) for tag, values in re.findall(r"tag (\d), from \d: (.*)", store.read_text())}
    release = store.parent.name
    store, out = shutil.copytree(store.parent, tmp_path / "store"), tmp_path / "out.npy"
    boxes = ["--box=0:4,0:30", "--box=4:7,0:30", "--box=7:10,0:30"]
    if not release.startswith(("state-5", "state-6", "state-7", "0.3")):
        # Their last commit is only in the logs, and an older one of its tag must not pass for it.
        assert "may have committed" in export([store], max(answers), out, succeeds=False)
        del answers[max(answers)]
    for tag, values in answers.items():
        for cut in [["--shape=10,30", "--parts=3,1"], ["--shape=10,30", *boxes]] if tag == "4" else [[]]:
            export([store], tag, out, *cut)
            dtype = {"2": "f4", "3": "i8", "4": "u4"}.get(tag, "f8")
            exported = np.load(out).T if tag == "4" else np.load(out)  # It was read column by column.
            assert exported.tobytes() == np.array(values, dtype).tobytes(), tag
    if "4" in answers and not release.startswith(("state-6", "state-7", "0.3")):
        assert "give its --shape" in export([store], 4, out, succeeds=False)
        assert "another layout" in export([store], 4, out, "--shape=10,30", "--parts=1,3", succeeds=False)
    assert len(answers) >= 2


def test_a_sparse_array_takes_a_page_of_the_disk_for_each_touched_cell(tmp_path):
    program = """if True:
        import coscatter, numpy
        with coscatter.join() as world:
            cells = numpy.arange(100) * 100_003
            world.scatter(coscatter.Layout.blocks(10**7, world.size), "sum", cells, cells + 0.5, tag=1)"""
    launch(2, sys.executable, "-c", program, options=("--store", tmp_path / "store"))
    export([tmp_path / "store"], 1, tmp_path / "out.npy")
    array, cells = np.load(tmp_path / "out.npy"), np.arange(100) * 100_003
    assert np.array_equal(np.flatnonzero(array), cells) and np.array_equal(array[cells], 2 * cells + 1)
    about = (tmp_path / "out.npy").stat()
    assert 512 * about.st_blocks <= 200 * about.st_blksize


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_a_file_that_is_replaced_keeps_its_permissions(job, tmp_path, mode):
    out = tmp_path / "out.npy"
    out.touch()
    out.chmod(mode)
    run("sh", "-c", 'umask 0; exec "$@"', "-", "coscatter", "export", f"--store={job}/store", "--tag=2", out)
    assert is_same(out, job / "2.npy") and out.stat().st_mode & 0o777 == mode


@pytest.mark.parametrize("kind, is_contained", [("access", False), ("default", False), ("default", True)])
def test_a_file_that_is_replaced_keeps_its_access_list_and_gains_none(job, tmp_path, kind, is_contained):
    out = tmp_path / "out.npy"
    out.touch(0o640)
    # The owner may write, the user 5000 may read, and the group and others may do nothing.
    entries = (1, 6, -1), (2, 4, 5000), (4, 0, -1), (16, 4, -1), (32, 0, -1)
    rights = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    os.setxattr(out if kind == "access" else tmp_path, f"system.posix_acl_{kind}", rights)

    def access():
        return out.stat().st_mode, {name: os.getxattr(out, name) for name in os.listxattr(out)}

    if is_contained:
        out.unlink()
        out.touch()
    before, contained = access(), ["unshare", "--map-root-user"] * is_contained
    run(*contained, "coscatter", "export", f"--store={job}/store", "--tag=2", out)
    assert is_same(out, job / "2.npy") and access() == before


def test_a_user_whom_an_access_list_denies_gains_nothing_if_the_list_cannot_be_kept(job, tmp_path):
    out = tmp_path / "out.npy"
    out.touch()
    entries = (1, 6, -1), (2, 0, 5000), (4, 4, -1), (16, 4, -1), (32, 4, -1)
    rights = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    os.setxattr(out, "system.posix_acl_access", rights)
    run("unshare", "--map-root-user", "coscatter", "export", f"--store={job}/store", "--tag=2", out)
    assert out.stat().st_mode & 0o777 == 0o600


def test_an_export_succeeds_in_a_folder_that_cannot_be_listed(job, tmp_path):
    need("setpriv")
    (folder := tmp_path / "drop").mkdir(0o300)
    humbly = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.getuid() == 0 else []
    run(*humbly, "coscatter", "export", f"--store={job}/store", "--tag=2", folder / "out.npy")
    folder.chmod(0o700)
    assert is_same(folder / "out.npy", job / "2.npy")


def test_a_block_that_cannot_be_read_comes_from_its_copy(job, tmp_path):
    store = shutil.copytree(job / "store", tmp_path / "store")
    file = copies(store, 2, 0)[0]
    file.unlink()
    file.mkdir()
    export([store], 0, tmp_path / "out.npy")
    assert is_same(tmp_path / "out.npy", job / "0.npy")
