"""A rank whose seeds are on a protected network listens on no other, so no link can leave it."""

import re
import subprocess
import sys

import pytest
from tools import leave_out, need, run

SHOW_LISTENERS = "import coscatter, os\nwith coscatter.join(): os.system('ss -Hltn')"
VETH = "ip link add seeds type veth peer name far && ip link set far up"
VXLAN = "type vxlan id 1 dstport 4789 dev ib0"


def addresses_listened_at(make_seeds_device):
    """In a network of its own, which has the fast `ib0` beside the device `seeds`."""
    need("ip", "ss", "unshare")
    apart = ["unshare", "--user", "--map-root-user", "--net", "--mount"]
    if subprocess.run([*apart, "mount", "-t", "sysfs", "none", "/sys"]).returncode:
        leave_out("needs user namespaces")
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
    said = run(*apart, "sh", "-ec", script, sys.executable, SHOW_LISTENERS)
    return set(re.findall(r"(198\.18\.\d\.1):", said))


def test_beside_a_wire_it_listens_on_a_faster_network_too():
    assert addresses_listened_at(VETH) == {"198.18.0.1", "198.18.1.1"}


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


@pytest.mark.xfail(strict=True, reason="IPsec by policy has no device, and only root may list the policies")
def test_known_issue_beside_an_ipsec_policy_it_listens_nowhere_else():
    policy = "ip xfrm policy add dst 198.18.0.2 dir out tmpl proto esp mode transport"
    assert addresses_listened_at(f"{VETH} && {policy}") == {"198.18.0.1"}
