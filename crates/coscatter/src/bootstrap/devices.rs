//! What the kernel says of a network device.

use std::fs;
use std::path::{Path, PathBuf};

/// A device's folder in `/sys`.
pub(super) struct Device(PathBuf);

impl Device {
    /// None if `/sys` is missing, or has another network namespace's device under that name.
    pub fn of(interface: &if_addrs::Interface) -> Option<Device> {
        let name = interface.name.split(':').next()?; // An address may have a label, such as `eth0:1`.
        let device = Device(Path::new("/sys/class/net").join(name));
        (device.number("ifindex")? == interface.index?).then_some(device)
    }

    /// In Mbit/s.
    pub fn speed(&self) -> Option<u32> {
        self.number("speed")
    }

    /// Whether it is known to send packets as they are. Any other may be there to encrypt them.
    pub fn is_wire(&self) -> bool {
        let plain_types = [libc::ARPHRD_ETHER, libc::ARPHRD_INFINIBAND].map(u32::from);
        if !self.number("type").is_some_and(|it| plain_types.contains(&it)) {
            return false;
        }
        let (Ok(about), Ok(entries)) = (fs::read_to_string(self.0.join("uevent")), fs::read_dir(&self.0))
        else {
            return false;
        };
        let below = entries.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("lower_"));
        let below = Vec::from_iter(below.map(|it| Device(it.path())));
        let is_plain = match about.lines().find_map(|line| line.strip_prefix("DEVTYPE=")) {
            _ if self.0.join("device").exists() => true,
            Some(kind) => ["bond", "bridge", "vlan"].contains(&kind),
            // A container's veth has a speed, and so has a TAP device. Other tunnels without a kind have none.
            None => self.speed().is_some() && !self.0.join("tun_flags").exists(),
        };
        is_plain && below.iter().all(Device::is_wire)
    }

    fn number(&self, attribute: &str) -> Option<u32> {
        fs::read_to_string(self.0.join(attribute)).ok()?.trim().parse().ok()
    }
}
