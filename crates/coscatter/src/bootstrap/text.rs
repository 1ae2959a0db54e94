//! Reads values from text. An error says what would do, and never repeats a secret.

use crate::bootstrap::key::Key;
use crate::os::floats::with_default_floats;
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

pub(super) type Parsed<T> = Result<T, String>;

/// A key file is read only this far, in case it names an endless device.
const MAX_KEY_FILE_BYTES: u64 = 64 << 10;

pub(super) fn number<T: FromStr>(text: &str) -> Parsed<T> {
    text.parse().map_err(|_| format!("{text:?} is not a whole number in range"))
}

pub(super) fn name(text: &str) -> Parsed<String> {
    if text.is_empty() { Err("is empty".into()) } else { Ok(text.to_owned()) }
}

pub(super) fn choice<T: Copy>(text: &str, choices: &[(&str, T)]) -> Parsed<T> {
    let chosen = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
    chosen.map(|&(_, value)| value).ok_or_else(|| {
        let names: Vec<&str> = choices.iter().map(|&(name, _)| name).collect();
        format!("{text:?} is not one of {}", names.join(", "))
    })
}

/// A number with one of `units`, in the unit whose factor is 1.
fn quantity(text: &str, units: &[(&str, f64)]) -> Option<f64> {
    let number = text.trim_end_matches(|c: char| c.is_ascii_alphabetic());
    let factor = choice(&text[number.len()..], units).ok()?;
    let amount = number.trim().parse::<f64>().ok()? * factor;
    (amount >= 0.0 && amount.is_finite()).then_some(amount)
}

pub(super) fn bytes(text: &str) -> Parsed<u64> {
    const KIB: f64 = 1024.0;
    let (mib, gib) = (KIB * KIB, KIB * KIB * KIB);
    let binary = [("KiB", KIB), ("MiB", mib), ("GiB", gib), ("K", KIB), ("M", mib), ("G", gib)];
    let decimal = [("", 1.0), ("B", 1.0), ("kB", 1e3), ("MB", 1e6), ("GB", 1e9)];
    let amount = || Some(quantity(text, &binary).or_else(|| quantity(text, &decimal))? as u64);
    with_default_floats(amount).ok_or_else(|| format!("{text:?} is not a size such as 256MiB or 2GB"))
}

pub(super) fn duration(text: &str) -> Parsed<Duration> {
    let units = [("ms", 1e-3), ("s", 1.0), ("m", 60.0), ("min", 60.0), ("h", 3600.0)];
    let duration = with_default_floats(|| Duration::try_from_secs_f64(quantity(text, &units)?).ok());
    duration.ok_or_else(|| format!("{text:?} is not a time with its unit, such as 500ms, 10s, 5min or 1h"))
}

pub(super) fn duration_or_none(text: &str) -> Parsed<Option<Duration>> {
    if text.eq_ignore_ascii_case("none") { Ok(None) } else { duration(text).map(Some) }
}

pub(super) fn ports(text: &str) -> Parsed<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse(), last.trim().parse()) {
        (Ok(first @ 1..), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!("{text:?} is not a range of ports such as 7000-7100")),
    }
}

/// The seeds whose names resolve, of which there must be one, and what is wrong with each of the others.
///
/// A machine's name may go with the machine, and a rank must be able to come back through the other seeds.
pub(super) fn addresses(text: &str) -> Parsed<(Vec<SocketAddr>, Vec<String>)> {
    let (addresses, unresolved) = look_up(text)?;
    if addresses.is_empty() {
        return Err(format!("no seed has an address: {}", unresolved.join("; ")));
    }
    Ok((addresses, unresolved))
}

/// The same, even if no name resolves.
pub(super) fn look_up(text: &str) -> Parsed<(Vec<SocketAddr>, Vec<String>)> {
    let (mut addresses, mut unresolved) = (Vec::new(), Vec::new());
    for (at, seed) in text.split(',').enumerate() {
        let problem = |why: &str| format!("seed {} is not a host:port such as n01:7000 ({why})", at + 1);
        let (host, port) = seed.trim().rsplit_once(':').unwrap_or_default();
        if host.is_empty() || host.contains(char::is_whitespace) || !matches!(port.parse::<u16>(), Ok(1..)) {
            return Err(problem("it needs a host, and a port above 0"));
        }
        match seed.trim().to_socket_addrs() {
            // All ranks must pick the same address of a name, whatever order their resolvers give.
            Ok(found) => addresses.extend(
                found
                    .min_by_key(|it| (it.is_ipv6(), it.ip().is_loopback(), *it))
                    .map(|it| with_own_name(host, it)),
            ),
            Err(error) => unresolved.push(format!("the name of seed {} does not resolve ({error})", at + 1)),
        }
    }
    Ok((addresses, unresolved))
}

/// Other machines find this one's name at its real address, whichever loopback address it has here.
fn with_own_name(host: &str, found: SocketAddr) -> SocketAddr {
    let is_machines_name =
        !(host.contains("localhost") || host.contains("loopback") || host.starts_with('['))
            && host.contains(char::is_alphabetic);
    let is_loopback = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()].contains(&found.ip());
    if is_machines_name && is_loopback { SocketAddr::new(OWN_NAME, found.port()) } else { found }
}

/// What Debian and its kin make a machine's own name resolve to. Other machines see its real address.
pub(crate) const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

pub(super) fn key(secret: &[u8]) -> Parsed<Key> {
    if secret.trim_ascii().is_empty() { Err("holds no secret".into()) } else { Ok(Key::from_secret(secret)) }
}

pub(super) fn key_file(path: &str) -> Parsed<Key> {
    let mut secret = Vec::new();
    let read =
        std::fs::File::open(path).and_then(|file| file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut secret));
    // The path is not repeated: it could be the key itself, given by mistake.
    read.map_err(|error| format!("cannot read that file: {error}")).and_then(|_| key(&secret))
}
