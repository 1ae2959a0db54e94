"""Unless it is asked to, a rank listens only on the network of its seeds or its communicator, which may be protected."""

import re
import subprocess
import sys

import pytest
from tools import leave_out, need, run

SHOW_LISTENERS = "import coscatter, os\nwith coscatter.join(): os.system('ss -Hltn')"
VETH = "ip link add seeds type veth peer name far && ip link set far up"
VXLAN = "type vxlan id 1 dstport 4789 dev ib0"


def apart():
    need("ip", "ss", "unshare")
    words = ["unshare", "--user", "--map-root-user", "--net", "--mount"]
    if subprocess.run([*words, "mount", "-t", "sysfs", "none", "/sys"]).returncode:
        leave_out("needs user namespaces")
    return words


def addresses_listened_at(make_seeds_device):
    """In a network of its own, which has the fast `ib0` beside the device `seeds`."""
    script = f"""
        mount -t sysfs none /sys
        ip link add ib0 type veth peer name ib1
        {make_seeds_device}
        for device in lo ib0 ib1 seeds; do ip link set $device up; done
        ip address add 198.18.0.1/24 dev seeds
        ip address add 198.18.1.1/24 dev ib0
        export COSCATTER_SIZE=1 COSCATTER_RANK=0 COSCATTER_SEEDS=198.18.0.1:7000 COSCATTER_DURABILITY=bare
        COSCATTER_KEY=a-key-of-this-test-that-is-long-enough exec "$0" -c "$1"
    """
    said = run(*apart(), "sh", "-ec", script, sys.executable, SHOW_LISTENERS)
    return set(re.findall(r"(198\.18\.\d\.1):", said))


def test_if_it_is_asked_to_it_listens_on_a_faster_network_too():
    assert addresses_listened_at(f"{VETH}; export COSCATTER_INTERFACE=fastest") == {
        "198.18.0.1",
        "198.18.1.1",
    }


@pytest.mark.parametrize(
    "tunnel",
    [
        f"ip link add seeds {VXLAN}",
        f"ip link add seeds type bridge && ip link add inner up master seeds {VXLAN}",
        "ip tuntap add seeds mode tap",
    ],
)
def test_beside_a_tunnel_of_the_ethernet_type_it_listens_nowhere_else(tunnel):
    assert addresses_listened_at(tunnel) == {"198.18.0.1"}


def test_beside_an_ipsec_policy_it_listens_nowhere_else():
    policy = "ip xfrm policy add dst 198.18.0.2 dir out tmpl proto esp mode transport"
    assert addresses_listened_at(f"{VETH} && {policy}") == {"198.18.0.1"}


# Rank 0 makes a second machine, with a fast network and a tunnel over it. Their allgather takes the tunnel.
COMMUNICATOR = """if True:
    import ctypes, os, socket, subprocess, sys
    rank = len(sys.argv) - 3
    def sh(text): subprocess.run(["sh", "-ec", text], check=True)
    if rank == 0:
        line = ["unshare", "--net", sys.executable, "-c", sys.argv[1], *sys.argv[1:], "second"]
        other = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        other.stdout.readline()
        sh(f"ip link add ib0 type veth peer name ib0 netns {other.pid}")
        listener = socket.create_server(("", 7000))
    else:
        print(flush=True), sys.stdin.read()
    sh(f'''ip address add 198.18.1.{1 + rank}/24 dev ib0; ip link set lo up; ip link set ib0 up
        ip link add vpn up type vxlan id 1 dstport 4789 remote 198.18.1.{2 - rank} dev ib0
        ip address add 198.18.0.{1 + rank}/24 dev vpn''')
    if rank == 0:
        other.stdin.close()
    link = socket.create_connection(("198.18.0.1", 7000)) if rank else listener.accept()[0]

    @ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3, ctypes.c_size_t)
    def allgather(_, mine, both, size):
        link.sendall(ctypes.string_at(mine, size))
        ctypes.memmove(both + rank * size, mine, size)
        ctypes.memmove(both + (1 - rank) * size, link.recv(size, socket.MSG_WAITALL), size)
        return 0
    library, world = ctypes.CDLL(sys.argv[2]), ctypes.c_void_p()
    library.coscatter_last_error.restype = ctypes.c_char_p
    if library.coscatter_join_allgather(None, rank, 2, allgather, None, ctypes.byref(world)):
        os.write(2, library.coscatter_last_error() + bytes([10]))
        sys.exit(rank or other.wait())
    sh("ss -Hltn >&2")
    assert library.coscatter_close(world) == 0
    assert rank or other.wait() == 0
"""


def introduce(text, setting, succeeds=True):
    program = sys.executable, "-c", text, text, "libcoscatter.so"
    folder = run("pkg-config", "--variable=libdir", "coscatter").strip()
    settings = f"COSCATTER_INTERFACE={setting}", f"LD_LIBRARY_PATH={folder}"
    return run(*apart(), "env", *settings, *program, succeeds=succeeds)


def networks_of_communicator(text, setting):
    return set(re.findall(r"198\.18\.(\d)\.\d:(?!7000)", introduce(text, setting)))


@pytest.mark.parametrize("setting, network", [("", "0"), ("fastest", "1")])
def test_ranks_that_join_from_a_communicator_keep_to_its_network(setting, network):
    assert networks_of_communicator(COMMUNICATOR, setting) == {network}


@pytest.mark.parametrize(
    "setting, device, warnings", [("", "ib0", 1), ("fastest", "ib0", 0), ("vpn", "ib0", 0), ("", "eth1", 0)]
)
def test_a_fabric_that_is_left_unused_is_named_once_unless_the_user_has_chosen(setting, device, warnings):
    # Without it the tunnel would report the speed of the device under it.
    text = COMMUNICATOR.replace(" dev ib0\n        ip address", "\n        ip address").replace("ib0", device)
    said = introduce(text, setting)
    assert said.count("much faster network") == warnings, said
    assert said.count(f"network of {device}; set COSCATTER_INTERFACE=fastest") == warnings, said


def test_the_connections_of_a_rendezvous_do_not_outvote_those_of_the_communicator():
    idle = """idle = [socket.create_connection(("198.18.1.1", 7000)) if rank else listener.accept() for _ in range(3)]
    @ctypes"""
    assert networks_of_communicator(COMMUNICATOR.replace("@ctypes", idle), "") == {"0"}


# During each allgather, another thread sends outside the tunnel.
CHATTER = """import threading
    chat = socket.create_connection(("198.18.1.1", 7000)) if rank else listener.accept()[0]
    def chatter():
        thread = threading.Thread(target=chat.sendall, args=[bytes(1000)])
        thread.start(), thread.join()
    @ctypes"""


@pytest.mark.parametrize("chatters", [False, True])
def test_ranks_with_two_networks_and_a_communicator_without_tcp_must_name_one(chatters):
    fabric = """with socket.create_connection(("198.18.0.1", 7000)) if rank else listener.accept()[0]:
        link = socket.socket(fileno=int(os.environ["END"])) if rank else ends[0]"""
    ends = """ends = socket.socketpair(); os.environ["END"] = str(ends[1].fileno())
        other = subprocess.Popen(line, pass_fds=[ends[1].fileno()],"""
    text = re.sub("link = .*", fabric, COMMUNICATOR).replace("other = subprocess.Popen(line,", ends)
    if chatters:
        text = text.replace("link.sendall(", "chatter(), link.sendall(").replace("@ctypes", CHATTER)
    assert len(re.findall("COSCATTER_INTERFACE.*`fastest`", introduce(text, "", succeeds=False))) == 2
    assert networks_of_communicator(text, "vpn") == {"0"}


# The first machine has two ranks, and only the second has a connection through the tunnel.
RELAYED = """library = ctypes.CDLL(sys.argv[2])
    near, far = socket.socketpair()
    rank = 2 if rank else int(bool(os.fork()))
    rank or link.close()

    @ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3, ctypes.c_size_t)
    def allgather(_, mine, all, size):
        mine = ctypes.string_at(mine, size)
        if rank == 1:
            whole = far.recv(size, socket.MSG_WAITALL) + mine + link.recv(size, socket.MSG_WAITALL)
            far.sendall(whole), link.sendall(whole)
        else:
            relay = link if rank else near
            relay.sendall(mine)
            whole = relay.recv(3 * size, socket.MSG_WAITALL)
        ctypes.memmove(all, whole, 3 * size)
        return 0
    world = ctypes.c_void_p()
    assert library.coscatter_join_allgather(None, rank, 3, allgather, None, ctypes.byref(world)) == 0
    sh("ss -Hltn >&2")
    assert library.coscatter_close(world) == 0
"""


def test_a_rank_0_that_only_talks_to_its_own_machine_follows_the_connections_of_that():
    assert networks_of_communicator(COMMUNICATOR.partition("@ctypes")[0] + RELAYED, "") == {"0"}
